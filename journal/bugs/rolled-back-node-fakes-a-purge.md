# A node that was rolled back seemed to purge a build

**Found by** a model tester.

**Showed as.** Nodes went back to 5a990681 after a purge. A new client's `save` then failed with "the build was purged".

**Cause.** An old node's answer to a poll has no count, which read as 0, while its receipts have the purged epoch.

**Fix.** Such an answer now tells no count, and a purge without an age counts as long past.

**Cost.** None.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
