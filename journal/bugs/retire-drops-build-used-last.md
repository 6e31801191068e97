# Retire dropped the build that was used last

**Found by** a model tester, at e0f0cbc.

**Showed as.** With one node down or replaced, `--unused-for` and `--keep-last` dropped a build that had just been used.

**Cause.** Only the node that served an instance knew of the use, and the tool asked a majority.

**Fix.** `retire` asks every member. Nodes tell each other of uses as they happen, and tell all to a peer that has started anew (`Gossip`). A node also saves a use that no other follows within a second; before, one within 10 s of the last saving was never saved. A use is still lost if its node is destroyed before it reaches any peer, as a boot waits for no peer.

**Cost.** Up to five small messages a second to each peer while instances follow. Nodes of earlier releases count them as bad requests.

**Test.** `faults/cluster/retire-drops-build-used-last`, which now replaces all three nodes, and names the serving one.
