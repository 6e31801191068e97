# Copying a build counted as using it

**Found by** a model tester, at e0f0cbc.

**Showed as.** After a node was replaced, `retire --unused-for` no longer listed an unused build.

**Cause.** The new node dated each build to when it had pulled it, and the latest date counted.

**Fix.** Nodes [tell each other of uses](retire-drops-build-used-last.md), and the date of a copy counts only if no node knows of any use.

**Cost.** None.

**Test.** `faults/cluster/copying-counts-as-use`.
