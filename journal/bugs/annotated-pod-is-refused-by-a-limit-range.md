# A LimitRange refused an annotated pod

**Found by** a model tester, at 5a990681.

**Showed as.** "minimum memory usage per Container is 64Mi, but request is 32Mi".

**Cause.** The init container had fixed resources.

**Fix.** It gets those of the service's container, which pass the same limits. `deploy/opt-in.yaml` cannot copy a field, so its user must.

**Cost.** None: a pod needs the larger of its init containers' and its containers' resources, not their sum.

**Test.** `faults/cluster/annotated-pod-is-refused-by-a-limit-range`.
