# A `KeyedCache` counted as warm after a purge

**Found by** a model reviewer, by reading. Another model reproduced it.

**Showed as.** `fleetwarm_node_instances` counted a program as warm that had dropped all its shared values.

**Cause.** `Warmth` kept the share that was reported before the revocation.

**Fix.** The report of the drop clears it.

**Cost.** None.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
