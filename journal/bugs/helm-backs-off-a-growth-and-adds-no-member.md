# A Helm upgrade that backs off from seven nodes to five adds no member

**Found by** a model tester, at 74232d59.

**Promise:** O40. `helm upgrade` changes the number of nodes, and a Job adds or removes the members.

**Severity:** false success. Helm exits with 0 and no Job fails, but the cluster keeps three members, and so survives one failure where two were asked for. Two of the five pods never get ready, and by reading the disruption budget then refuses every eviction.

**Trigger:** an upgrade from three nodes to seven finds only five hosts, and the operator then upgrades to five. By reading, a removal from seven to three that fails halfway, and then an upgrade to five, does the same. Another upgrade to five mends it.

**Cause:** in `members.yaml`, `$shrinks` and `$grows` are both true. The upgrade ends the growth's Job, which has added nobody as it waits for all its nodes, and renders only the removal.

**Seen:** 2 of 2. The control, an upgrade from the same three members to five with no growth before it, passes.

**Fix.** The chart renders both Jobs if both are due.

**Test.** `faults/cluster/helm-backs-off-a-growth-and-adds-no-member`, which failed before the fix.
