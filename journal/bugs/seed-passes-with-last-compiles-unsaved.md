# `run --seed` passed with its last compiles unsaved

**Found by** a model tester, at e054201.

**Showed as.** 200 ms from a healthy cache, the run exited with 0 and abandoned 71 of 94 publishes. Its seeded share could be lost too.

**Cause.** After its verdict, `Tiering.save` took in the compiles that had ended meanwhile and reported a new share, and left both to the short flush at exit.

**Fix.** No compile is taken in once the save has begun, and the share gets a save of its own.

**Cost.** One more round trip. Code that was still being compiled when the guest ended is not published.

**Test.** `faults/seeding/seed-passes-with-last-compiles-unsaved`.
