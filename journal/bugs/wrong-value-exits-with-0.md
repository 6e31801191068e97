# A wrong value of an option exited with 0

**Found by** a model tester.

**Showed as.** `fleetwarm java --cache no-port` ran the service as plain `java`, where the manual promises the status 2.

**Cause.** The launcher checks only the options' names. Their values were read on the agent's thread, while the service ran.

**Fix.** Under `fleetwarm java`, the agent checks the values before `main`, and ends the JVM with 2. So the launcher needs no copy of the rules. What depends on the host, such as `FLEETWARM_CACHE` or an unwritable `--stats`, still stops no service. A JVM that gets no agent has only the names checked.

**Cost.** Such a start reads its options on the main thread too.

**Test.** `faults/launcher/wrong-value-exits-with-0`.
