# A new release's herd delayed its own feed beside many builds

**Found by** a model tester, at 160ad050.

**Showed as.** 800 instances of an unseeded release started beside 10,000 idle builds. Its saved entries reached them up to 34 s late, in 3 of 3 runs.

**Cause.** Each such start asks for the nearest build, and `BuildRecords.nearest` compared the traits of every build. From about 7,500 builds those came from the disk. The requests also filled the queue of the threads that write busy feeds.

**Fix.** `Kinship` lists each owner's builds by program and by release, and reads only the builds that have changed since the last question. A request compares 96 builds at most. Hints take one thread at a time, so feeds pass them. The search for inherited profiles and the stamps of a publish walked all builds too, and now use that list or `Shelf.loggedAfter`.

**Cost.** The nearest build is one of the latest 32 with the same release, with the same program, or of the same owner. An older one that is nearer is no longer named. A node's first such request reads every build's notes once.

**Test.** `BuildRecordsTest` and `LaneTest`. By hand, `faults/deadlines/new-release-stalls-feeds-among-many-builds`.
