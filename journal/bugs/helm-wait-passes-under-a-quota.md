# Helm's `--wait` passes with no node under a quota (open)

**Found by** a model. It is what [the fix for `--wait`](helm-wait-passes-with-no-node.md) has left.

**Shows as.** In a namespace with any quota, the install passes with none of five nodes ready.

**Cause.** Helm takes a StatefulSet with `OnDelete` for ready, and such a namespace gets no pod that waits for a node.

**What failed.** That pod, which [took a node's room](ready-pod-takes-a-nodes-quota.md).

**Test.** `faults/cluster/helm-wait-passes-under-a-quota`, an expected failure.
