# A seeder was killed for memory at its exit

**Found by** a model tester, at 160ad050.

**How it showed.** A job that took 365 MiB under plain `java` ended with 137 in a limit of 512, after its work was done.

**Cause.** The instance's loop called the guard, and the exit's compiles come after that loop. They added 90 to 185 MiB, as nothing gave memory back or stopped them.

**Fix.** The guard belongs to the seeder, which calls it in its work and in each wait of its exit. That job peaked at 482 MiB.

**Test.** `faults/seeding/seeder-outgrows-its-container-at-its-exit`.

**Cost.** A job in a tight container may publish only part of its code.
