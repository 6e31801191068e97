# The JVM that reads --counter inherits sockets that the service opens at that moment, so closing them does not close them (open)

**Found by** a model tester, at 160ad050.

**Promise:** J1, B1. **Severity:** wrong answer.

**Trigger.** A measured instance (100 or more, or `--controls`) has `--counter`, and holds 800 quiet sockets while it opens and closes others. A socket that it closes stays open in the counter's JVM until that ends. So a closed port cannot be bound again (`BindException`), and a caller gets the end of its answer late. Here the counter's page takes 1 s; it may take 10.

**Cause.** The constructor of `hotspot/wire/Child` lists `/proc/self/fd`, adds a close for each number, and then calls `posix_spawn`. Whatever opens in between is inherited, as the JDK's sockets lack close-on-exec. `WorkCount.requests` does so for every report. `Witness` starts `--while` and `--requests` the same way (not run).

**Seen** in 2 of 2 (JDK 25 and 21), control 0 of 2. Without the quiet sockets, 0 of 1.

**Test.** `faults/agent/counters-reader-keeps-the-services-sockets`, an expected failure.
