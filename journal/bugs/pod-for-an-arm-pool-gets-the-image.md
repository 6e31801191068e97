# A pod for a pool of Arm hosts gets our image (open)

**Found by** a model, as what [an earlier fix](annotated-pod-lands-on-an-arm-host.md) left. Another model wrote the case.

**Shows as.** The API server added `kubernetes.io/arch: amd64` to a pod that selects a pool of Arm hosts, so no host's labels fit it. No scheduler or Arm host has taken part.

**Cause.** The image is for x86-64 only, and a policy cannot see hosts.

**Test.** `faults/cluster/pod-for-an-arm-pool-gets-the-image`, an expected failure.
