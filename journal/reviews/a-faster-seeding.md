# A test of the faster seeding

A model that wrote none of it read the changes to the seeder, the election and early starts since f2149ea4, and tried the likeliest faults. The machine was crowded, so it judged no deadline.

## Finds

| Find | State |
| --- | --- |
| [A slow disk under a root starved a service beside a busy neighbour](../bugs/slow-root-starves-a-start.md) | Fixed |
| [A warm instance lost its own C2 code to later seeders](../bugs/warm-instance-loses-its-own-code.md) | Fixed |
| [A long boot finished a first release's seeder](../bugs/long-boot-finishes-a-first-seeder.md) | Fixed |

Three other boots did not finish the seeder. In those, we think, too few lukewarm methods were called during the sweep.

## The guards of a hand-over

| Guard taken out | `rare-descent-meets-a-hand-over`, `handed-over-recursion-overflows` | The new `hand-over-overflows-on-large-levels` |
| --- | --- | --- |
| `DepthChecks.install` | Both pass | Overflows, on JDK 25 and 21 |
| `Descents.guardHandOver` | Both pass | Overflows, on JDK 25 |
| None | Not run | Passes, on JDK 25 and 21 |

The new case lifts C2's limits on inlining, so that one hand-over takes 80 methods. With the usual limits, a level that needs `DepthChecks` may be out of reach. It takes about 95 s of CPU time, as a hand-over may cost only 1% of that.

No case both maps a file and waits for a hand-over, so by reading, none covers the exception for raw accessors in `Transfer.profile`.

## Only read

- **Private values.** Hiding ahead only adds to what is hidden, and each compile is still judged afterwards. We saw no way in.
- **A slow or dying cache.** A respite needs entries from the feed, and ends 150 ms after the last.
- **Three threads for C2** still need 256 MiB of room. We ran no tight container.

## Leads

- A seeder with no traffic whose boot has settled does not count as starving during its sweep. If it is lost then, its successor keeps the boot's code for all but its first 256 entries.
- Only the node that saw the last loss knows whether that seeder had traffic. After a restart of that node, or a second loss, a successor can keep a spare's code.
- In a respite, a recursion with no entry keeps C1's frames for up to 200,000 calls, and `Descents` guards only methods that were shared. It could overflow where plain `java` has C2's code by then.
- The right of way belongs to the core on which a round of installs began. If our thread moves or blocks, the service yields to its neighbours there.
- An heir whose boot lasts into its sweep can finish with no request.

Not tried: CPU quotas, profilers, a `reseed` with a successor, and traffic that is thin or comes in bursts.
