# A pod's start waited for its AOT cache

**Found by** a model, by reading.

**Showed as.** With the annotation `fleetwarm/aot`, slow nodes could hold a pod's start for up to 15 s. The brief allows 200 ms.

**Cause.** The chart ran `prepare --fetch` as an init container. A JVM must have the file before it starts.

**Fix.** That annotation is gone, and a pod that still has it starts without an AOT cache. A shorter deadline would not do, since the step starts three JVMs before it has asked a node. A fetch beside the service would fill a volume that no later pod sees.

**Cost.** Such a pod loads its classes from its jars, unless its image has an AOT cache. By docs/figures.md, the fetch took most or all of what the file saved. No case fetches an AOT cache through a relay any more.

**Test.** `faults/cluster/helm-chart-rolls-out` checks that such a pod has no fetch. The delay itself was not run.
