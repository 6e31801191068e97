# An old seeder of a purged build saved nothing once its node died

**Found by** a model tester, as a regression.

**Showed as.** A client of 5a990681 started after a purge. Its node was killed before its first publish, and the others refused its code.

**Cause.** Only that node's memory knew that it [had begun since the purge](old-outbox-follows-a-purge.md).

**Fix.** The node also stores a pass, which the others pull.

**Cost.** One small note for each start of such a client with a key that may publish. A retire drops the passes.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
