# Restarted nodes forget an unfinished seeding

**Found by** a model tester.

**Showed as.** Both seeders were killed after their first entries. Once the nodes had restarted, nobody replaced them.

**Cause.** The election was only in memory, and a new one took any code for a finished round.

**Fix.** [The nodes store the round](../choosing-seeders.md#what-outlasts-a-node).

**Cost.** About two small notes for each round.

**Test.** `faults/seeding/restarted-nodes-forget-an-unfinished-seeding`
