# Instances of a build with no code are not counted with their release

**Found by** a model tester, at 74232d59.

**Promise:** O43 and O45. `status NAME` shows a release's instances, and `revoke --expect` passes "with the number that run now" (docs/runbook.md).

**Severity:** a wrong answer and a false failure. `status NAME` says that all instances are warm while some are cold. `revoke --expect` can never pass, and tells the operator to restart instances that hang. No shared code runs on.

**Trigger:** some instances of a release run on a collector, heap or processor that no seeder has had, and do not seed themselves. That is the usual cause of cold starts with `--seed`, or with readers' keys.

**Cause:** such an instance stores no name, since its build has no code. Both commands find builds by their stored names. The instance's polls do tell its name, which plain `status` prints, but it never hears that its release is revoked.

**Seen:** 2 of 2, once at 9b70304c, and twice by hand. In the control both instances have the seeder's collector.

**Fix.** Both commands also count the instances of the same service whose polls tell that name and no entries.

**Test.** `faults/cluster/cold-instances-of-a-release-are-not-counted`.

**Cost.** While it lacks confirmations, `revoke --expect` asks each node one more question. Another program with the same name, the same service and no code now counts too, and so can stand in for a frozen instance.
