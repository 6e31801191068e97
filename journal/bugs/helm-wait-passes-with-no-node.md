# `helm install --wait` passed with no node

**Found by** a model tester.

**Showed as.** On an API server with no kubelet, it exited with 0.

**Cause.** Helm takes a StatefulSet with `OnDelete` for ready at once.

**Fix.** If no node is ready, the release has a Deployment of one pod, whose readiness probe asks the nodes. Helm waits for that.

**Not chosen.** With rolling updates Helm waits, but they can take a third node while two are down. A hook would also block installs without `--wait`.

**Cost.** A sleeping shell with 100m and 64Mi, until the next upgrade. Under a `LimitRange` with a higher minimum, `--wait` fails unless `jobs.resources` is set.

**Test.** `faults/cluster/helm-wait-passes-with-no-node`, which failed before the fix. `helm-chart-rolls-out` runs the probe with and without real nodes.
