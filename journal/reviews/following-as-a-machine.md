# Review: following as a machine

A model that had not written [the redesign](../following-as-a-machine.md) compared it with the threads that it replaced. The machine was crowded, except where it says idle.

## Found and fixed

**A slow receiver held up each step of a side poll.** Asking, hearing and taking entries each waited for one more segment of the pack. After a turn of over 150 ms, the poll now has the driver to itself for up to half as long. The table has the last of 16 followers of a real node during a pack of 13 MB, in seconds after an idle follower, from one run each.

| The receiver takes, for a segment | Threads | The machine | Fixed |
| --- | --- | --- | --- |
| 0.6 s: a saved entry | 0.7 | 2.2 | 0.6 |
| 0.6 s: a revocation | 0.7 | 1.6 | 0.6 |
| 0.9 s: a saved entry | 1.1 | 3.5 | 0.9 |
| 0.9 s: a revocation | 1.0 | 2.6 | 0.7 |

A fixed turn of 75 ms was too short, since the node's answers took about as long. `SocketNodesTest` holds the fix.

**A full heap during a change of members** could leave the follower with its closed links for good. That was found by reading, and has no test.

## Left

One read from a relay in a herd can block the driver for 1 to 3 s, and no side poll is made meanwhile. That too was found by reading. With 24 followers and links of 1.5 MB/s, entries and revocations came within 0.4 s. A follower also survived 30 rounds of interrupts during its pack, half of them with a full heap.

## The two slowdowns

- **The cold boot is not slower.** Against a real node, 60 alternating pairs on one core took 664 ms before and 658 ms after. The mean difference was -4 ± 20 ms, and 0 ± 20 ms of CPU time. `ColdBoot`'s fake node answered a side poll with the whole pack, and no longer does.
- **The second herd probably meets colder nodes.** A herd takes as long as the nodes' CPU time, a quarter of which is their own JIT's, and each is faster than the last. The new client's first herd costs them less, so they have compiled less by the second. On an idle machine, the medians of four runs were 6.2, 3.1, 2.4 and 1.9 s before, and 4.5, 3.3, 2.6 and 2.0 s after.

## Cases that had failed once

Old and new passed alike: `close-is-late-with-many-publishes` and `burst-of-publishes-delays-the-feed` in three alternating runs each, and `overflow-in-get-fills-the-heap` in one, with the same CPU time. The first had failed in its control. The last had probably met its limit of 50 s, for a step that takes about 35 s.

## Changed tests

| Case | Verdict |
| --- | --- |
| `relay-keeps-a-damaged-segment` | As strict. A start could read past the relay before too, and three clean starts must still follow the damage. |
| `rolling-upgrade-under-load` | As strict. Only an import differs. |
| `agent-brings-jdk-classes-and-names` | Stricter. It allows one class less. |
| `herd-stays-at-a-slow-node` | **Restored, and open.** The script still failed on crowded cores, with the old client as with the new. |
| `broken-download-starts-over` | **Restored, and open.** Its twin holds the fix, but nothing showed what stays. Its node now has another pack. |
| `revoke-is-not-heard-during-a-download` | **Restored.** Its twin does not run the driver, where the first bug above was. |
| The nine other scripts | Their twins hold the same rules, without sockets. All nine scripts passed on the new client. |
