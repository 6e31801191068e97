# The outbox of a client of 5a990681 followed a purge

**Found by** a model, by reading.

**Showed as.** Such a client was away during a purge. It then saved what it had queued, and a new instance ran that.

**Cause.** That release takes a purge for a retire, and only clients enforced the rule.

**Fix.** Nodes take an old client's code for a purged build only if it has begun since the purge: a node has seen its first request, or its request for a pack. That is one node, so the others refuse as busy until they have pulled [its pass](old-seeder-saves-nothing-once-a-node-dies.md) or an entry of that publisher. Refusing all old clients would have left their build cold for good.

**Cost.** An old client that ran before the purge saves nothing until it is restarted. Its first batch after a purge may take a second attempt. One that never had a pack before the purge looks like a new one, and [is not stopped](unanswered-old-client-publishes-after-a-purge.md).

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
