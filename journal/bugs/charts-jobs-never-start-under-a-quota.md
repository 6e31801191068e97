# The chart's Jobs never started under a quota

**Found by** a model tester, at 5a990681.

**Showed as.** The Jobs for keys and expiry got no pod, and never failed.

**Cause.** They named no resources and no deadline.

**Fix.** All Jobs ask for the nodes' resources, or for `jobs.resources`, and have a deadline.

**Cost.** A Job's pod needs room for one more node while it runs.

**Test.** `faults/cluster/charts-jobs-never-start-under-a-quota`.
