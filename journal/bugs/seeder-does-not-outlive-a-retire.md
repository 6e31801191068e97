# A seeder does not outlive a retire (open)

**Found by** a model developer, by reading.

**Shows as.** A build is retired while its seeder runs. The seeder saves only what it compiles afterwards and reports no share, so `await` fails, rightly, until it is restarted.

**Cause.** A seeder keeps no entry once that is saved, and C2 does not compile a method again by itself.

**Why it stays.** The seeder would have to keep every entry, or discard the serving JVM's compiled code. Either would also bring back the entries that an operator has just retired. Neither was tried.

**Test.** `faults/seeder-does-not-outlive-a-retire`, which is expected to fail.
