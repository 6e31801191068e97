# A static of the JDK's that was located early keeps its old value (open)

**Found by** a model tester, in the fix of [guarded-final-keeps-its-old-value](guarded-final-keeps-its-old-value.md).

**Shows as.** A service asks `Unsafe` for `BigInteger.TEN` at the start of `main`, and overwrites it after 20 calls. A warm instance keeps the old value.

**Cause.** An instance lays its hooks once a node has answered. For earlier questions it goes by traces of reflection, but not in the boot loader's classes.

**What stood in the way.** `sun.misc.Unsafe` asks for a static when it starts, and libraries list the fields of many JDK classes. Traces would so [turn code away](reading-a-jdk-static-turns-code-away.md)
in ordinary services. Hooks before `main` would delay every start. Neither was tried.

**Test.** `faults/early-offset-hides-a-jdk-static`, which is expected to fail.
