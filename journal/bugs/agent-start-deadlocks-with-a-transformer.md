# The agent's own class loading deadlocked with a transformer

**Found by** a model tester, whose script was lost. The case was written again from its name, and hangs at e0f0cbc.

**Showed as.** A service with one thread never started, and SIGTERM did not end it.

**Cause.** Each class that one of the agent's threads loaded ran the service's transformer on that thread. There it began a class and waited for the
transformer's lock, while `main` held the lock and waited for the class.

**Fix.** Each of our threads first sets a flag of the VM's that stops its JVMTI events (`VmThread`), so no transformer runs on it. The JDK's classes that these
threads are known to need are started before `main`, where an agent finds them loaded and can retransform them.

**Cost.** That work is no longer done beside `main`. A class of the JDK that only `explain`, a reader's key or a seeder's analysis needs is not woven if we load it first.

**Test.** `faults/agent-start-deadlocks-with-a-transformer`.
