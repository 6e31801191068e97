# After a second loss no node asked for an operator

**Found by** a model tester.

**Showed as.** One of three nodes lost its store while another was still copying. Both said `recovering` for ever, for which the runbook advises replacing the others.

**Cause.** The second joined on the word of the first, and only a node that had not joined could ask for an operator.

**Fix.** A node that has lost data also asks once it has heard all members, and a majority has. When it becomes ready is unchanged.

**Cost.** None.

**Test.** `faults/cluster/second-loss-never-asks-for-an-operator`.
