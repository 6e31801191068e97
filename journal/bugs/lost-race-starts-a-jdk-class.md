# A lost race started a class of the JDK on the agent's thread

**Found by** `faults/agent/agent-threads-start-jdk-classes`, in one run of CI on 32 loaded cores.

**Showed as.** The gate's thread started `ThreadLocalRandom`. A full heap would have broken that class for the service, and with `-Djava.util.secureRandomSeed=true` it would have fixed
[the service's security settings](secure-seed-freezes-security-settings.md).

**Cause.** A thread that loses a race to count an entry of a `ConcurrentHashMap` needs that class, which was loaded before `main` but not started. Our loader asked the platform loader for each
of the JDK's classes, and that notes each name in such a map, as it does for the service's threads.

**Fix.** Our loader asks `java.base` first, which has no such map. `ThreadLocalRandom` starts before `main`, unless that property is set.

To find others of the kind, we walked the call graph from the agent's classes six calls deep into the JDK, and read off what had not been loaded or started by `main`. `JdkClasses` gained 27
that a race, an error or unusual data can reach. Among them are a map's trees, the classes for printing a trace, and `ExceptionInInitializerError`, which the VM makes when one of our initializers meets a full heap.

**Cost.** None that showed: the main thread's CPU time up to `main`, with a dead cache, was 122 ms before and 121 after. These are medians of 15 alternating starts on a loaded machine.

**Limits.** With that property, a race in the JDK's table of method types can still start `ThreadLocalRandom` on our thread. We left out what reads a setting or brings dozens of classes, and
is reached only by a fault of ours or a malformed path: `Formatter` for the JDK's own messages, and the parser of URIs. No test reaches the 27.

**Test.** `faults/agent/lost-race-starts-a-jdk-class` leaves the maps as a lost race does, and so showed it in each run.
