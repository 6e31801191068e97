# With an archive on JDK 21, a call of a missing method returns a value (open)

**Found by** the fuzzer, once it had archives.

**Shows as.** A plugin was built against an older interface, and has no method for one of today's. The interpreter throws an `AbstractMethodError`. Shared code returned a value in 23 calls of seed 220,077. By that value, it ran another method of the receiver.

**Plain `java` 21 has it too,** with the archive and no agent. In that seed its own compiled code returned the same value 72 times, and never without the archive. In seed 210,059 it is the interpreter that returns a value, and compiled code that throws. No seed showed it on JDK 25.

**Cause.** Not found. We guess that the archived class's tables of methods are in another order than the VM takes them to be.

**Tried.** Five small programs with one plugin, none of which showed it. So there is no case yet, and no fix.

**To see it,** run `fleetwarm lab fuzz --java --first 220070 --programs 10 --jdk25 JDK`, with a JDK 21. That batch was run once.
