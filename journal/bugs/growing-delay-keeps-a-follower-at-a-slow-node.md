# An idle follower stays at a node whose link grows slower bit by bit, so saved entries and a revocation reach it seconds late (open)

**Found by** a model tester, at 160ad050.

O25, C14, and by the same path B7 and C5. Late: a revocation takes 5 s, while two of three links are sound.

Trigger: the delay on the link to an idle follower's node grows by 0.4 s a second, as when a queue fills. The same delay at once does no harm.

Cause: `Call.send` times only the gap between two heartbeats, and allows 800 ms for their 500. It then counts the whole gap as held (`heldNs`, `excuseSince`). So each heartbeat may add 300 ms of lag unseen, and a poll of 20 s can fall over 7 s behind. Nothing compares the heartbeats' count with the time since the request.

3 of 3, control 0 of 3.

**Test.** `faults/client/growing-delay-keeps-a-follower-at-a-slow-node`, an expected failure.
