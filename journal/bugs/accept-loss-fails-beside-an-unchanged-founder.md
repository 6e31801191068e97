# `--accept-loss` failed beside a survivor that had missed a change

**Found by** a model tester, at 5a990681.

**Showed as.** Four of five nodes were emptied, and the fifth knew only the three founders. No node became ready.

**Cause.** An empty node took a shorter list of founders only on the word of most of them.

**Fix.** With `--accept-loss`, one founder's word will do once every other node in `--peers` has said that it has no cluster. The founders then recover, and `members add` brings the others back. Without the wait for all, a slow survivor with later entries would be left out.

**Cost.** Such a recovery waits for every node in `--peers`.

**Test.** `faults/cluster/accept-loss-fails-beside-an-unchanged-founder`.
