# The agent's own class loading deadlocked with a transformer

**Found by** a model tester, whose script was lost. The case was written again from its name, and hangs at e0f0cbc. Another showed it for a seeder.

**Showed as.** A service with one thread never started, and SIGTERM did not end it.

**Cause.** Each class that one of the agent's threads loaded ran the service's transformer on that thread. There it began a class and waited for the
transformer's lock, while `main` held the lock and waited for the class.

**Fix.** While `EngineLoader` defines a class of ours, it sets a flag of the VM's that stops the thread's JVMTI events. The JDK's classes that our threads are known to
need are loaded before `main` (`JdkClasses`), where an agent finds them and can retransform them.

**Cost.** That work is no longer done beside `main`.

**Left.** The classes for `explain` and a reader's key, [mended later](late-jdk-class-deadlocks-with-a-transformer.md).

**What failed.** Hiding our threads altogether, which [left JDK classes unwoven](weaver-misses-jdk-class-of-the-agents.md).

**Test.** `faults/agent/agent-start-deadlocks-with-a-transformer` and `faults/seeder/seeder-deadlocks-with-a-transformer`.
