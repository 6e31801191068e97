# The metaspace's bean threw in the added room

**Found by** a model tester.

**Showed as.** `getUsage` threw an `InternalError` once more was committed than the given limit.

**Cause.** The agent raises the flag, but the pool keeps the old limit, and `MemoryUsage` refuses amounts above it.

**Fix.** The pool reports no amount above its limit. Peaks and collections' reports go through the same function.

**Cost.** A start with `MaxMetaspaceSize` reads the JVM's symbols before `main`, as one with `--auto-seed` does anyway. That was not timed.

**Test.** `faults/agent/metaspace-bean-throws-in-the-added-room`.
