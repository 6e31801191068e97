# A replacement never got ready beside the old node

**Found by** a model tester, at e0f0cbc.

**Showed as.** A new node under a member's name said `recovering` for as long as the old process ran.

**Cause.** Peers kept their connection to the old process, and never looked the name up again. An incarnation counts only once a call to the name has reached it.

**Fix.** When a caller claims an incarnation that no call has reached, the node drops its connection to that member and looks the name up again, at most once a second.

**Cost.** The JVM keeps a lookup for 30 s, so the replacement may wait that long.

**Test.** `faults/cluster/replacement-never-ready-beside-old-node`.
