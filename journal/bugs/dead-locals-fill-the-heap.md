# Dead locals filled the heap

**Found by** a model tester, in 2663621. No release had it.

**Showed as.** A warm instance and a seeder threw `OutOfMemoryError` for a request that hot plain `java` serves. A method of four stages held four buffers, and not two.

**Cause.** A hook had a seeder's C2 retain all locals, and nothing ever replaces that code.

**Fix.** The hook is gone.

**Cost.** [The lesser bug that it fixed](locals-die-from-the-third-call.md) is back.

**Test.** `faults/claims/dead-locals-fill-the-heap`.
