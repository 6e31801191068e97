# A full node turned its followers away for seconds

**Found by** a model tester, at 74232d59.

**Showed as.** With more followers than the nodes had places for, an entry took 17 s or more to the last one, though each node used a quarter of a core. The manual says that those without a place poll once a second.

**Cause.** Such a poll took one of a few places in the reserve, and kept it until the next beat, for up to 100 ms. So a node answered about ten polls a second for each of those places, and refused the rest. Each refusal cost its follower another 1 to 1.5 s.

**Fix.** A poll that names no wait gets a round between the peers at once, as a start does. That alone left 2.5 s, as a short hiccup of the node still fills the places. So a follower that a full node refuses asks it again after 0.1 s, for a token of its budget. A follower that has just moved gains too: it no longer asks a further node because the first kept it for a beat.

**Test.** `faults/deadlines/full-node-turns-followers-away-for-seconds`, which took about 15 s before and 1.0 s after, and `RhythmTest`.

**Cost.** While such polls keep coming, a node has one round with its peers after another. Each start brings one round more.
