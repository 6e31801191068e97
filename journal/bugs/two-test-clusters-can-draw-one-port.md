# Two of the nodes' tests could draw the same port

**Found by** reading. No run is known to have failed by it.

**Cause.** `LocalCluster` drew a random port and looked whether it was free. Three classes run side by side, and a port is free until its node has started, and again while a test keeps that node down. With some 200 clusters in a run, we estimate a clash in a few runs of a hundred.

**Fix.** The ports go out in turn from a random first one, so no two clusters of one run share any. The lab's tests use another range.

**Test.** None.
