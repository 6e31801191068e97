# A node with a changed bit in its log acknowledged saves

**Found by** a model tester.

**Showed as.** The node stayed ready, and its next start set the whole store aside.

**Cause.** `Logs` read each log only from its last record on.

**Fix.** It also reads the earlier records again, 1 MiB four times a second, and the node mends the log. A round over a full log takes about 8 s.

**Cost.** One commit in each quarter of a second waits for that read. It was not timed.

**Test.** `faults/disk/damaged-log-acknowledges-saves`.
