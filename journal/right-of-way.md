# The right of way for installs, which was not kept

**Problem.** After its first answer, a warm shop on one core took four more seconds to reach full speed. CPU time by thread, each half second, showed why.
The first requests wake eight threads and load the classes of some 5,000 entries. The kernel gave the gate's thread a ninth of the core, so its 0.4 s of installs took 4 s.
The earlier profiles had summed CPU time over a whole start, where this does not show.

| Option | Verdict |
| --- | --- |
| A higher priority for our thread | It takes a privilege that pods lack, and does nothing under a quota that is spread over many cores. |
| A lower one for the service's threads | It cannot be taken back. |
| `sched_yield` in their place | Not built. A fair scheduler still gives our thread no more than its share. |
| Several threads of ours | Not built. The ledger belongs to one thread. |
| Threads nap when the interpreter reports a busy method | Built, as [a patch](patches/right-of-way.patch). A thread that runs only compiled code never gets there. |

Our thread claims the right of way only within one look, once it has waited for a core for 5 ms and for longer than it has run. So nobody naps while there is a core to spare, or for the cache.
A nap ends for a safepoint. A thread that has napped ten times goes on, and ends the claim if ours has taken no step meanwhile: it may hold a lock that ours needs.

**Result.** We expected to save over a second, and one pair of starts seemed to show that. [Alternating starts](shortening-a-start.md) showed nothing: shop had its 10,000th answer after 21.7 s with it and 21.4 s without.
Profiles told why. Without it, the eight threads spend only 0.47 to 0.56 s in the interpreter up to the 6,000th answer, so little was to be won. The rest of those seconds goes to loading and linking classes, and to compiled code that runs for the first time.

It also has a cost, which [a model's review](reviews/right-of-way-and-stopgaps.md) found: beside threads that spin in compiled code, a nap wins our thread nothing, and doubled the slowest round of a thread that napped.
