# `helm install --wait` passes with no node (open)

**Found by** a model tester.

**Showed as.** On an API server with no kubelet, it exits with 0.

**Cause.** Helm takes a StatefulSet with `OnDelete` for ready at once.

**Fix.** None. With rolling updates Helm waits, which is the control, but they can take a third node while two are down. A hook would also block installs without `--wait`, and a pod that only reports readiness would run for good. Neither was built. docs/kubernetes.md has a command that waits.

**Test.** `faults/cluster/helm-wait-passes-with-no-node`, which is expected to fail.
