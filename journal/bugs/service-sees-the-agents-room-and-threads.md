# Service sees the agents room and threads (open)

**Found by** a model.

**Shows as.** A service can hold more than its -Xmx, and finds the agent's threads among its own.

**Why the threads stay visible.** Both ways to hide them were read in HotSpot's source, and neither was built.

| Way | Why not |
| --- | --- |
| Give each thread's record the virtual functions of a thread that HotSpot hides | `ThreadService` counts a thread at its start unless it is hidden, so one that is hidden later would have to be counted out by hand. It is also visible until then, and the client starts threads without knowing the VM. |
| Filter the lists that the JDK's native methods return | It takes a hook for each list and each count, or `ThreadMXBean`'s counts would disagree with its lists. |

Either would also blind the fault cases and the fuzzer, which find these threads in order to interrupt or break them.

**Test.** `faults/agent/service-sees-the-agents-room-and-threads`, an expected failure.
