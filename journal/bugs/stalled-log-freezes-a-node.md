# A node whose log was not read did not exit

**Found by** a model tester, at 5a990681.

**Showed as.** The store of a node whose standard error was a full pipe was deleted. The node ran on, and `/ready` said 200.

**Cause.** Each thread wrote its own lines, with no bound. The line that tells of a failure came before the exit, and after the watchdog had stopped.

**Fix.** In a node and a relay, one thread writes all of standard error (`ImpatientOutput`). Others wait half a second for it, and not at all while it is behind. They wait at all so that a healthy log still has each line before its writer goes on.

**Cost.** A stalled log keeps 1,000 lines. Later ones are lost, and their number is told with the next line that gets through.

**Test.** `faults/cluster/stalled-log-freezes-a-node` and `ImpatientOutputTest`.
