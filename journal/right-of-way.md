# The gate's thread gets the right of way

**Problem.** After its first answer, a warm shop on one core took four more seconds to reach full speed. CPU time by thread, each half second, showed why.
The first requests wake eight threads and load the classes of some 5,000 entries. The kernel gave the gate's thread a ninth of the core, so its 0.4 s of installs took 4 s, and the eight spent that time in the interpreter.
The earlier profiles had summed CPU time over a whole start, where this does not show.

| Option | Verdict |
| --- | --- |
| A higher priority for our thread | It takes a privilege that pods lack, and does nothing under a quota that is spread over many cores. |
| A lower one for the service's threads | It cannot be taken back. |
| `sched_yield` in their place | Not built. A fair scheduler still gives our thread no more than its share. |
| Several threads of ours | Not built. The ledger belongs to one thread. |
| **Threads nap when the interpreter reports a busy method** | Chosen. A thread that runs only compiled code never gets there. |

Our thread claims the right of way only within one look, once it has waited for a core for 5 ms and for longer than it has run. So nobody naps while there is a core to spare, or for the cache.
A nap ends for a safepoint. A thread that has napped ten times goes on, and ends the claim if ours has taken no step meanwhile: it may hold a lock that ours needs.
