# The JVM's flags showed what the agent had changed

**Found by** a model, while it made [the list of our changes](../what-we-change.md).

**Showed as.** `HotSpotDiagnosticMXBean` gave a `MaxMetaspaceSize` 8 MB above the given one, thresholds 10 and 100 times too high during a start, and a lowered `Tier23InlineeNotifyFreqLog`.

**Cause.** Only `MaxHeapSize` had a row that led to a copy.

**Fix.** `vm/VmFlags` gives each flag such a copy before it is first changed. HotSpot's own code reads the variable, and the beans and `jcmd` read the row. None of these flags can be set at run time, so no write is lost in a copy.

**Cost.** `jcmd VM.flags` no longer shows the brake.

**Test.** `faults/agent/service-reads-the-agents-changes`.
