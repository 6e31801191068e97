# Helm's `--wait` passed with no node under a quota

**Found by** a model. It is what [the first fix for `--wait`](helm-wait-passes-with-no-node.md) had left.

**Showed as.** In a namespace with any quota, the install passed with none of five nodes ready.

**Cause.** Helm takes a StatefulSet with `OnDelete` for ready, and such a namespace got no pod that waits for a node. That pod had [taken a node's room](ready-pod-takes-a-nodes-quota.md).

**Fix.** The waiting pod is gone. An install has `RollingUpdate` with a partition above every pod, so Helm waits for all nodes and the controller restarts none. The first upgrade changes to `OnDelete`.

**Not chosen.** Keeping the partition for good: a pod below it comes back in its old form, so evictions would upgrade nothing. For that reason only a second try of the same install keeps it. Rolling updates without a partition while no node is ready: they could restart a node that holds the last copy of a deleted file.

**Cost.** `--wait` needs all nodes, where one was enough. An upgrade that changes the pods waits for nothing, also if no node is ready.

**Test.** `faults/cluster/helm-wait-passes-under-a-quota`. `helm-wait-passes-with-no-node` has the second try, an upgrade and a rollback, with Helm 4.2 on Kubernetes 1.34.
