# A seeder with ample room shares only hot code

**Found by** a model tester, at 085ba762.

**An ordinary pod seeds a quarter of its code.** `docs/memory.md` gives a seeder a twelfth of the limit, and less only if the heap's present size will fill that limit. Here it does not.

**Trigger.** Plain use: a limit of 1 GiB, and `-Xms768m -Xmx768m`.

**Cause.** `MemoryBudget.OwnHeap` takes the touched part of the heap to be the most that was in use at any of its own few readings. A young generation that has been filled and emptied is resident, so the group's usage counts it, and `besideHeap` then takes it off again as untouched. `CompileReader.keepBudget` acts on the first such reading for good.

**Seen.** A job that runs `javac` 25 times, in a real group of version 1, one run each:

| Seeder | Peak, MiB | Entries saved |
| --- | --- | --- |
| Serial | 316 | 866 |
| G1 | 601 | 1,605 |
| Serial with `-XX:+AlwaysPreTouch`, which is its worst case | 887 | 3,394 |
| Serial, of the release before | 360 | 3,370 |

**Fix.** `OwnHeap` asks `/proc/self/pagemap` about 512 pages across the heap. Our first try was `mincore`, which the agent refuses, as systemd's filter kills for it. That job now saves 3,360 entries under either collector. The true reading left [the late heap](stopped-seeder-outgrows-a-late-heap.md) on the border, so that C2 was sometimes kept waiting, and one run in 480 MiB was killed. So a seeder now asks four times a second, and leaves 64 MiB for its compiles in place of 48. Ten runs of that program then peaked at 458 to 473.

**Cost.** 512 small reads, at most five times a second. Where that file cannot be read, the old guess stays.

**Test.** `faults/seeding/roomy-seeder-shares-only-hot-code`. It has a larger young generation, which it fills while its profiles are at rest. A reading that meets that generation full by chance hides the bug.
