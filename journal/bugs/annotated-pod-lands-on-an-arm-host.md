# A pod that opted in could land on an Arm host

**Found by** a model. No Arm host has taken part.

**Showed as.** The API server admitted pods with our image that could run on any host, or only on Arm. So did the chart's own.

**Cause.** Only the relays had a selector, though the image is for x86-64 only.

**Fix.** Each pod with the image selects `kubernetes.io/arch: amd64`. The policy leaves a pod alone whose selector or required affinity rules that label out.

**Cost.** In a mixed cluster, pods that opt in use only the x86-64 hosts.

**Limit.** A policy cannot see hosts. A pod that is tied to Arm by a pool's label or a host's name still does not start. That needs an image for Arm.

**Test.** `faults/cluster/annotated-pod-lands-on-an-arm-host`, which failed before the fix.
