# When 800 instances of a new release start beside 10,000 stored builds, its saved entries reach them many seconds late (open)

**Found by** a model tester, at 160ad050.

**Promise:** B7, C4, C5. **Severity:** late. No fault is needed.

**Trigger:** with the fleet key, 800 instances of an unseeded release start while 10,000 idle builds are stored. Its saved entries then reach them up to 34 s late.

**Cause:** each such start asks for the nearest build (`Comparison`). `BuildRecords.nearest` reads and compares the traits of every build for each request, and shares no answer. From about 7,500 builds they overflow their 16 MiB `BuildCache`, and come from the disk. `Service.hints` queues these requests on the `bulk` threads, behind which `Channel.wake` puts each feed that is being seeded. Clients race the request to all nodes, and try it eight times. `nearest` took 52% of a node's time, and all its overload.

**Seen:** 3 of 3 (8,000 and 10,000 builds). Worst feed beside 0, 1,000 and 3,000 builds: 0.3, 0.2 and 0.7 s.

**Test.** `faults/deadlines/new-release-stalls-feeds-among-many-builds`, an expected failure.
