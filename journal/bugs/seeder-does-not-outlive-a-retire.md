# A seeder did not outlive a retire

**Found by** a model developer, by reading.

**Showed as.** A build was retired while its seeder ran. The seeder saved only what it compiled afterwards and reported no share, so `await` failed until it was restarted.

**Cause.** A seeder keeps no entry once that is saved, and C2 does not compile a method again by itself.

**Fix.** A seeder asks for its build's epoch every 5 s. In a new one it discards C2's code and asks for it again, as at its start, and its share begins at 0. No retired entry comes back: all are compiled anew.

**Cost.** One small request to each node every 5 s. After a retire the seeder is slower until C2 has caught up, and a build that is to stay away needs its seeders stopped first.

**Limits.** Code that a cluster has lost within one epoch still takes a restart.

**Test.** `faults/client/seeder-does-not-outlive-a-retire`, and `faults/seeder/retired-build-is-seeded-again`, in which an instance gets the code after each of two retires.

A retire during a batch seeder's exit leaves it at 0%, and that is no bug. Its code is gone, as after a retire one moment later, so `await` must fail until it is run again.
