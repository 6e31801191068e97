# A node was added after its removal had passed

**Found by** a model tester, by reading.

**Showed as.** After `--accept-loss`, the nodes waited to add a node of their `--peers`. `members remove --if-member` passed for it. It was added once it started.

**Cause.** Removing a name that is no member leaves no trace in the members, and `Regrowth` went on for ten minutes.

**Fix.** `Regrowth` ends when a tool closes a generation or removes a member, and logs whom it has not added.

**Cost.** After any such command, the operator adds the rest by hand.

**Test.** `faults/cluster/regrowth-adds-a-removed-name`, which failed without the fix.
