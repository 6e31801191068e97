# The pod that Helm waits for takes a node's quota (open)

**Found by** a model tester.

**Showed as.** Under a quota that just fits five nodes, only four were admitted, and no cluster formed.

**Cause.** [The fix for `--wait`](helm-wait-passes-with-no-node.md) added a pod, which Helm makes first.

**Fix.** None yet.

**Test.** `faults/cluster/ready-pod-takes-a-nodes-quota`, which is expected to fail.
