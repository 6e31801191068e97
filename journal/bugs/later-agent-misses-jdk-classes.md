# An agent that started after ours missed classes of the JDK

**Found by** a model, in a review of the code.

**Showed as.** A transformer from `-javaagent` never saw `FutureTask` or `CountDownLatch`, which it does under plain `java`.

**Cause.** The launcher names our agent first, and its `premain` loaded them.

**Fix.** Beside other agents we start only after all of them, when the `java` command loads its `LauncherHelper`. That is still on the main thread and before `main`.
Naming ours last would not have covered `JDK_JAVA_OPTIONS`, argument files or `_JAVA_OPTIONS`.

**Cost.** Fetching no longer overlaps the other agents' starts.

**What failed.** Putting off `java.lang.invoke`'s classes too, which `faults/agent/agent-start-breaks-all-lambdas` forbids. Those that `VarHandle`s need are still loaded at once.

**Left.** Those internal classes, and [an agent that is attached](attached-agent-misses-jdk-classes.md).

**Test.** `faults/agent/later-agent-misses-jdk-classes`.
