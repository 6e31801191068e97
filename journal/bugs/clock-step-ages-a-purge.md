# A step of the clock aged a purge

**Found by** a model reviewer, by reading.

**Showed as.** A node whose clock stepped forward by an hour called a purge an hour old. A client would take what it had queued before the purge for newer. This was shown only in a unit test.

**Cause.** The age came from the wall clock.

**Fix.** A process dates its own purges by the steady clock. After a restart only the wall clock is left.

**Cost.** None.

**Test.** `PurgeDatesTest`, which failed without the fix.
