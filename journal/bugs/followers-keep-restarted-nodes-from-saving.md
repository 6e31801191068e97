# After all nodes restart, their peers' calls wait behind the followers' connections, and nothing is saved for a long time (open)

**Found by** a model tester, at 160ad050.

**Promise:** C47 (followers keep out no peer), C9 (each node catches up, and then serves). **Severity:** hang.

**Trigger:** all five nodes, of a fifth of a core each, are killed and restarted under 6,000 idle followers. Nothing was saved for the 98 s that the case waits. Without followers it takes 22 s.

**Cause:** peers dial the port on which followers queue (`Server.listen`). While no node serves, each follower opens one to four connections a second: `Backoff` stops at 1.6 s, and `Race.askAnother` adds all five nodes for a silent one, whatever `PROBE_WIDTH` says. The accept queue stays full. A peer's call waits there, or its SYN is dropped, until `PeerCall` gives up after 10 s and dials again. `Admission`'s reserve acts only after the accept.

**Seen:** 2 of 2, control 0 of 2. With 0.3 of a core and 7,000 followers, saves returned after 38 s.

**Test.** `faults/cluster/followers-keep-restarted-nodes-from-saving`, an expected failure.
