# A pod for a pool of Arm hosts got a selector that no host fits

**Found by** a model, as what [an earlier fix](annotated-pod-lands-on-an-arm-host.md) left. Another model wrote the case.

**Showed as.** The API server added `kubernetes.io/arch: amd64` to a pod that selects a pool of Arm hosts.

**Cause.** The image was for x86-64 only, and a policy cannot see hosts.

**Fix.** The image is built for Arm too, where its init container copies nothing, and the policy adds no selector. `imageHasArm: false` keeps the selector.

**Cost.** On Arm, glibc prints one line at each start of a program, for the library that `LD_PRELOAD` names. No Arm host or image builder has taken part in a test.

**Test.** `faults/cluster/pod-for-an-arm-pool-gets-the-image`.
