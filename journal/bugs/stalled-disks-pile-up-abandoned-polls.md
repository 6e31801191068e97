# Beside a stalled disk, abandoned polls filled the heap

**Found by** a model tester, at 160ad050.

**Showed as.** The syncs of three nodes of 512 MB hung under 14,000 idle followers. The nodes ended with `OutOfMemoryError` after 40 to 50 s, in 2 of 2 runs.

**Cause.** Each beat's polls waited in `Store.whenDurable`, which has no bound. Followers gave up and called again. A closed connection freed its place, and a reset one its share of `BodyBudget` too, but its poll kept 3.3 KB.

**Fix.** Polls that wait for a view stand in the `Lobby`, which drops those whose callers have gone twice a second. Behind that, `Admission` counts each request until it is answered, whether or not its caller is there, and so bounds every other queue. [The design](../overload.md) has the rest.

**Cost.** A lock and a semaphore for each poll.

**Test.** `AbandonedWorkTest` and `UnansweredTest`. By hand, `faults/cluster/stalled-disks-pile-up-abandoned-polls`: with clients of 160ad050 the nodes stayed under 350 MB, and were calm 10 s after the disks were back.
