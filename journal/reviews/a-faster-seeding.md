# A test of the faster seeding

A model that wrote none of it read the changes to the seeder, the election and early starts since f2149ea4, and tried the likeliest faults. The machine was crowded, so it judged no deadline.

## Finds

| Find | State |
| --- | --- |
| [A slow disk under a root starved a service beside a busy neighbour](../bugs/slow-root-starves-a-start.md) | Fixed |
| [A warm instance lost its own C2 code to later seeders](../bugs/warm-instance-loses-its-own-code.md) | Fixed |

## The guards of a hand-over

| Guard taken out | `rare-descent-meets-a-hand-over`, `handed-over-recursion-overflows` | The new `hand-over-overflows-on-large-levels` |
| --- | --- | --- |
| `DepthChecks.install` | Both pass | Overflows, on JDK 25 and 21 |
| `Descents.guardHandOver` | Both pass | Overflows, on JDK 25 |
| None | Not run | Passes, on JDK 25 and 21 |

The new case lifts C2's limits on inlining, so that one hand-over takes 80 methods. With the usual limits, a level that needs `DepthChecks` may be out of reach. It takes about 95 s of CPU time, as a hand-over may cost only 1% of that.

No case both maps a file and waits for a hand-over, so by reading, none covers the exception for raw accessors in `Transfer.profile`.
