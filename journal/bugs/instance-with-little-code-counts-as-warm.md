# Instance with little code counts as warm

**Found by** a model.

**Showed as.** An instance that had dropped all its code, or had 35 entries, exported `fleetwarm_instance_warm 1`, and the nodes counted it as warm.

**Cause.** An instance was warm if it had ever installed more entries than it had rejected.

**Fix.** It counts the code in the JVM's code cache. It is warm only while some methods run shared code, and no more of the service's run the JVM's own C2 code. Counting installs less losses would miss code that an earlier connection installed, and code that was dropped all at once.

**Cost.** A pass over the code cache, for a 2,000th of a core, and at least every 10 s. An idle instance with few entries counts as warm until it has compiled more than those.

**Test.** `faults/agent/instance-with-little-code-counts-as-warm`, and `MonitorTest`.
