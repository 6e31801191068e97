# A seeder outgrew its container when direct buffers filled late

**Found by** a model tester, by reading, at 74232d59.

**Shows as.** WildFly 37.0.1 serves about 40,000 requests with G1, `-Xms64m -Xmx256m -XX:MaxDirectMemorySize=320m`, and then fills 300 MiB of direct buffers in about 20 s. The seeder says that it has saved its code, and later that it is not seeding for lack of room. Then the kernel kills it. These are peaks of anonymous memory in MiB, in real control groups of version 1:

| Role | JDK | Limit | Peaks | Killed |
| --- | --- | --- | --- | --- |
| Plain `java` | 25 | None | 631, 636, 650 | |
| Plain `java` | 25 | 740 | 643, 662 | Neither |
| Warm | 25 | 740 | 643 | No |
| `--auto-seed` | 25 | 740 | 729, 729, 735 | Two of three |
| `--auto-seed` | 25 | 702 | 690 | Yes |
| Plain `java` | 21 | None | 646 | |
| `--auto-seed` | 21 | 718 | 712 | Yes |

Smaller programs fitted with the same late buffers: `javac` in 475 and 497 MiB, and Scala's compiler in 1,035.

**Breaks** the manual's rule that a limit which leaves plain `java` a tenth spare is enough, and so the promise about outputs.

**Cause,** by reading. `MemoryBudget.allowance` takes only the rest of the heap and 192 MiB for what the service may yet need. It counts neither `MaxDirectMemorySize` nor a library's cache. So the seeder seeds in full, and cannot give its profiles and code back. [The late heap](stopped-seeder-outgrows-a-late-heap.md) was the same fault for the heap.

**What failed.** A model tried two changes of the budget on JDK 25, with one run of each in 718 MiB, and neither was enough.

| Change | Result |
| --- | --- |
| A given `MaxDirectMemorySize` counts like the rest of the heap, so the seeder gets only its twelfth | It never reached that share, and was killed. |
| It also counts as sure to be filled | The seeder shared only hot code from early on, and was killed all the same. |

So the cause is not the allowance alone, but also what it counts. After 16,000 requests and 250 MiB of buffers, the JVM's tracking showed a seeder 116 MB above plain `java`: 39 in its heap, 36 in metaspace, 22 in code and 19 elsewhere. The budget counts two thirds of the profiles and of the entries' code, and nothing of the heap.

**Fix.** The part of a given `MaxDirectMemorySize` that is not yet filled counts as sure to be filled. And a seeder that has stopped has G1 give back all but a tenth of its free heap while under 96 MiB are left. With both, the seeder served in 718 MiB, with peaks of 688 and 688 on JDK 25 and 689 on JDK 21. The case itself then passed with 675 of 706. We did not try the second change alone.

**Left.** Nothing announces a library's own cache, or direct buffers with no given size. Only the heap is given back for those. Netty's buffers without a cleaner are not in the JDK's count, so they count twice.

**Cost.** In a limit that its direct buffers will nearly fill, a seeder shares only hot code. A stopped seeder collects more often while it is short of room. We timed neither.

**Tests.** `faults/seeding/seeder-outgrows-late-direct-buffers`, which failed before and runs by hand, in about six minutes. `MemoryBudgetTest` has the first change.
