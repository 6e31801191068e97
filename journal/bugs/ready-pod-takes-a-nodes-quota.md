# The pod that Helm waits for takes a node's quota

**Found by** a model tester.

**Showed as.** Under a quota that just fits five nodes, only four were admitted, and no cluster formed.

**Cause.** [The fix for `--wait`](helm-wait-passes-with-no-node.md) added a pod, which Helm makes first.

**Fix.** A namespace with a quota gets no such pod.

**Cost.** There `--wait` again passes with no node. Helm's user must be able to list quotas.

**Test.** `faults/cluster/ready-pod-takes-a-nodes-quota`, which failed before the fix.
