# A removed member stayed in the metrics

**Found by** a model tester, at 5a990681.

**Showed as.** `FleetwarmMemberIsAway` fired until every node was restarted.

**Cause.** The peers' gauges were never cleared.

**Fix.** Each scrape sets them anew.

**Cost.** None.

**Test.** `faults/cluster/removed-member-stays-in-the-metrics`.
