# Once a node has answered, async-profiler 3.0 cannot start in an instance, so a service that starts it gets an exception (open)

**Found by** a model tester, at 160ad050.

B1, J1; wrong answer. A service that starts async-profiler 3.0 through its API gets `IllegalStateException: Could not set dlopen hook. Unsupported JVM?`. Plain `java` profiles, and so does an instance whose cache is away, so the output depends on the cache. Attaching 2.9 or 3.0 to a running instance fails likewise. Version 4.x works, and so does `-agentpath` at the start.

Trigger: a node has answered, and the profiler is loaded after that. No shared code is needed.

Cause, from `/proc/PID/maps`: each page that `machine/Detours` patches becomes a mapping of its own, so the text of `libjvm.so` is in over 40 pieces. With the cache away, the first piece still holds `AsyncGetCallTrace`; then it does not. That the profiler reads only the first piece is inferred.

It showed in 2 of 2 runs (JDK 25 and 21), control 0 of 2.

**Test.** `faults/agent/profiler-cannot-start-beside-the-agent`, an expected failure.
