# A seeder with ample room shares only hot code (open)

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

**Test.** `faults/seeding/roomy-seeder-shares-only-hot-code`, an expected failure. It has a larger young generation, which it fills while its profiles are at rest. A reading that meets that generation full by chance hides the bug.
