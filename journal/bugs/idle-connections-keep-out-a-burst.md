# Idle connections keep out a burst

**Found by** a model tester.

**Showed as.** Beside 928 idle connections, up to 136 callers of 600 were closed.

**Cause.** The first version of [another fix](herd-displaces-its-own-connections.md) paused too late for the rest of Netty's batch.

**Fix.** Connections that are being closed no longer count against a new one, and the pause begins with the first of them.

**Cost.** None. The case failed before the fix.

**Test.** `faults/cluster/idle-connections-keep-out-a-burst`.
