# An attached agent misses classes of the JDK

**Found by** a model, in a review of the code.

**Shows as.** A transformer that is added once `main` has begun, and that does not retransform, never sees `FutureTask`. Under plain `java` it does, if the service uses that class later.
The same holds for a later agent's `premain` in a JVM that the `java` command did not start.

**Cause.** Our code runs on classes of the JDK that a small program may not have loaded: one that has 409 under plain `java` has 874 beside the agent. And a class is loaded once.

**What failed.** [Starting after the other agents](later-agent-misses-jdk-classes.md) mends those on the command line, but nothing tells whether one will be attached.
Loading the classes only when they are needed was how it used to be: they were still loaded within the first second, and on our threads, which [deadlocked](late-jdk-class-deadlocks-with-a-transformer.md).

**Fix, in part.** The agent no longer loads the JDK's tasks, futures, queues, latches or ciphers. It still loads plain classes such as `TreeSet`, for which `faults/agent/jdk-classes-of-the-agent-come-early` is open.
[The design](../agents-classes-and-names.md) has the options.

**Test.** `faults/agent/attached-agent-misses-jdk-classes`.
