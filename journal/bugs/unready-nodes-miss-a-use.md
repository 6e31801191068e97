# Nodes that were not ready noted no use

**Found by** a model developer, from a tester's lead.

**Showed as.** An instance reached only a node that had no room to catch up. `retire --unused-for`, which is how an operator mends that, dropped its build while it kept asking.

**Cause.** A node noted a use only after it had found that it serves, but takes part in a `retire` in any case.

**Fix.** It notes the use first. A node that has nothing of the build yet, or that no request reaches, still knows of none.

**Cost.** None.

**Test.** `faults/cluster/unready-nodes-miss-a-use`.
