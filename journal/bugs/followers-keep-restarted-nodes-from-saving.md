# After a restart of all nodes, peers waited behind the followers' connections

**Found by** a model tester, at 160ad050.

**Showed as.** Five nodes of a fifth of a core were killed and restarted under 6,000 idle followers. They saved nothing for 60 to over 98 s, where they need 15 to 22 s without followers.

**Cause.** Peers call the port on which followers queue. Each connection got a whole HTTP exchange before the next was accepted, even if its caller had gone, so the kernel's queue stayed full. A quick refusal only brought the follower back sooner.

**Fix.** The `Door` accepts on a thread of its own, passes peers to their own loop, and lets followers wait unanswered until a loop has time. [The design](../overload.md) has the tries and their numbers.

**Cost.** One more thread, and one more hand-over for each new connection.

**Test.** `DoorTest`. By hand, `faults/cluster/followers-keep-restarted-nodes-from-saving`, also with `CLIENTS` set to an installation of 160ad050.
