# A node's clone saved what the others called absent

**Found by** a model tester, at e0f0cbc.

**Showed as.** A clone of a running node started behind a partition with one other node. They saved an entry that the original's side called absent.

**Cause.** The clone looked like a restart, and its unconfirmed receipt counted.

**Fix.** [Only confirmed nodes save](old-disk-serves-unconfirmed.md), and a clone cannot be confirmed from a minority.

**Cost.** The same as there.

**Test.** `faults/cluster/clone-saves-what-is-called-absent`.
