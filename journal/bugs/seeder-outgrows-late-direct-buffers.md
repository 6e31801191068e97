# A seeder outgrows its container when direct buffers fill late (open)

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

**What failed.** A model tried two changes of the budget on JDK 25, with one run of each in 718 MiB, and kept neither.

| Change | Result |
| --- | --- |
| A given `MaxDirectMemorySize` counts like the rest of the heap, so the seeder gets only its twelfth | It never reached that share, and was killed. |
| It also counts as sure to be filled | The seeder shared only hot code from early on, and was killed all the same. |

So the cause is not the allowance alone, but also what it counts. After 16,000 requests and 250 MiB of buffers, the JVM's tracking showed a seeder 116 MB above plain `java`: 39 in its heap, 36 in metaspace, 22 in code and 19 elsewhere. The budget counts two thirds of the profiles and of the entries' code, and nothing of the heap.

**Left to try.** Have G1 give back its heap when a seeder stops, which it does not do below `MaxHeapFreeRatio`. Or let no instance seed whose limit cannot hold all its direct buffers, which would keep such a fleet cold.

**Test.** `faults/seeding/seeder-outgrows-late-direct-buffers`, an expected failure that runs by hand, in about six minutes.
