# Seeders lost the cache when all members were replaced

**Found by** a model tester, at 5a990681.

**Showed as.** They went on calling the stopped nodes.

**Cause.** By reading: an answer only hinted at a new generation, and the old nodes could be gone before the client asked. Each part of an instance also asked for itself.

**Fix.** The roster comes with each answer, and all parts of an instance share what they know. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** Each answer is longer by the roster.

**Test.** `faults/client/all-members-replaced-under-seeders`.
