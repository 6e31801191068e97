# With the address that the chart gives to --metrics, a pod that has only an IPv6 address cannot be scraped (open)

**Found by** a model tester, at 160ad050.

**Promise:** O57. **Severity:** cold or slow (no metrics).

**Trigger.** A pod has only an IPv6 address. The annotation gives `--metrics 0.0.0.0:7402`, and so does `deploy/opt-in.yaml`. A scrape of the pod's address is refused. A Java server that binds `0.0.0.0` in the same process does answer there. The manual names no such limit.

**Cause.** `hotspot/wire/Listener` opens a socket of the literal's own family, where the JDK opens one for both. `annotation.yaml` has the address fixed.

**Seen** in 3 of 3 (JDK 25 and 21), controls 0 of 3. The pod is a network namespace with the chart's address; no Kubernetes ran.

**Test.** `faults/agent/metrics-miss-an-ipv6-pod`, an expected failure.
