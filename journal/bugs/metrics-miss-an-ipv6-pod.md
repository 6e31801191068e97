# Metrics missed a pod that has only IPv6

**Found by** a model tester, at 160ad050.

**Showed as.** With the chart's `--metrics 0.0.0.0:7402`, a scrape of the pod's IPv6 address was refused. A Java server on `0.0.0.0` answered there.

**Cause.** `wire/Listener` opened a socket of the literal's own family.

**Fix.** As in the JDK, `0.0.0.0` opens one socket for both families, unless the kernel has no IPv6. So the pods that have the old annotation need no change.

**Cost.** A host with both families now offers the metrics on both.

**Test.** `faults/agent/metrics-miss-an-ipv6-pod`. No test runs on a kernel without IPv6.
