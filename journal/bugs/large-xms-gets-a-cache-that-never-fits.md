# A large `-Xms` got an AOT cache that never fitted

**Found by** a model tester.

**Showed as.** With `-Xms33g` alone, `prepare` passed and each start refused its file.

**Cause.** The first size of the heap can turn compressed references off, and was not among the options that decide the layout.

**Fix.** It is now, in each spelling, and so are the least size and `-mx`.

**Cost.** None.

**Test.** `faults/aot/large-xms-gets-a-cache-that-never-fits`.
