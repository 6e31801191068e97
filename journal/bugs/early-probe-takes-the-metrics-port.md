# An early probe took the port for metrics

**Found by** a model tester, at 160ad050.

**Showed as.** A probe in Java ran with the service's environment as the service started, and held the port of `--metrics` for two seconds. The service had no metrics for life.

**Cause.** `instance/MetricsPort` gave up after one failed bind.

**Fix.** It says so once, and tries again each second.

**Cost.** A JVM whose port stays taken wakes one thread each second.

**Test.** `faults/agent/early-probe-takes-the-metrics-port`.
