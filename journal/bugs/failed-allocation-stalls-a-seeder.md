# A failed allocation stalled during a seeder's probe

**Found by** a model tester, in a fresh fix.

**Showed as.** An allocation that was too large for the heap took 11 s to throw.

**Cause.** It [waited for the probe's hold](list-of-classes-keeps-a-dead-plugin.md). The probe waited for C2, and C2 rested for the allocation.

**Fix.** The probe lets its classes go while it waits. The reader's own allocations never wait, since C2 may be waiting for the reader.

**Cost.** None that we know of.

**Test.** `faults/seeder/failed-allocation-stalls-a-seeder`. It fails without the fix.
