# `await` passes after a full heap

**Found by** a model, in checking [the exit status](full-heap-ends-replay-with-zero.md).

**Shows as.** On the small runtime, a seeder serves requests and reports its share. It then dies of a full heap, with the status 1. `await` passes, as for one that was killed.

**Cause.** The note that takes the share back needs memory, and the guest's data still fills the heap.

**Left to try.** Let go of the guest's data before the exit, or hold memory back for it. Neither was coded: tiering and claims refer to that data, and a reserve would make every guest run out sooner.

**Test.** `faults/seeding/await-passes-after-a-full-heap`.

**Fixed later** by [asking for evidence](../evidence-for-await.md), which deleted the sensors and the shares. The case now runs in CI.
