# Recovery loses a revocation

**Guards against.** A revoke that has passed is undone by the recovery from a lost majority, or by nodes that are restored from backups.

No tester found this. A model wrote the case to keep a change from bringing it. [The change has its own page](../accounting-for-revoked-code.md).

**Cost.** The case has no fix of its own, and so no cost.

**Test.** `faults/cluster/recovery-loses-a-revocation`.
