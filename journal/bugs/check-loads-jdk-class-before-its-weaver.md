# A check loaded a class of java.base before the service's weaver was there

**Found by** a model tester, at e0f0cbc.

**Showed as.** A transformer that the service added after its boot never saw `java.util.Stack`.

**Cause.** `ClassName.find` loaded each class of `java.base` that an entry named.

**Fix.** While the JVM has another agent, a check loads no class, and the entry waits for the service to do so. An agent that is attached later finds such classes loaded,
as it does any other.

**What failed.** Never loading. Entries name classes that only stand in a descriptor or a profile, such as `MemorySessionImpl` in all code for buffers, so
`OrdinaryJavaIT` no longer got all its methods.

**Cost.** `installed_from_cache` after three cycles of requests at size `small`, with the serial collector; one run each, on a loaded machine. The shop was not measured.

| A check may | Payments | Documents |
| --- | --- | --- |
| Load and intern, as before | 4,084 | 1,675 |
| Only load, as now | 4,075 | 1,699 |
| Only intern | 4,065 | 1,691 |
| Neither, as now beside another agent | 4,011 | 1,721 |

**Test.** `faults/agent/check-loads-jdk-class-before-its-weaver`. Its last step shows that a check does load the class where there is no other agent.
