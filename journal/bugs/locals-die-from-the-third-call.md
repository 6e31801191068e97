# Locals stopped holding their objects from a method's third call

**Found by** a model tester, at e0f0cbc.

**Showed as.** A weak map lost a key that only an unused local held, where plain `java` keeps it for hundreds of calls.

**Cause.** The interpreter's frames keep every local alive, and C2's only those that are read again.

**Fix.** A hook has a seeder's C2 retain locals, as it does for a debugger.

**Cost.** Shared code keeps such objects alive for good, as the interpreter would, where a plain JVM's hot code lets them go. [Measured with the other fixes to
the claims](../stricter-claims.md).

**Test.** `faults/locals-die-from-the-third-call`.
