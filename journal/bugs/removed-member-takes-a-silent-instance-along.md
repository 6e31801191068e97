# A removed member takes a silent instance along (open)

**Found by** a model tester.

**Shows as.** An instance is frozen, and its node is removed. `revoke` says "0 of 0" and exits with 0.

**Cause.** Only an instance's own node has it on its roll, as [at a restart](revoke-forgets-a-silent-instance-at-a-restart.md).

**Fix.** None was built, for lack of time. The members would have to share their rolls, which takes a new message.

**Test.** `faults/client/removed-member-takes-a-silent-instance-along`, which is expected to fail.
