# A removed member takes a silent instance along

**Found by** a model tester.

**Shows as.** An instance is frozen, and its node is removed. `revoke` says "0 of 0" and exits with 0.

**Cause.** Only an instance's own node has it on its roll, as [at a restart](revoke-forgets-a-silent-instance-at-a-restart.md).

**Fix.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
