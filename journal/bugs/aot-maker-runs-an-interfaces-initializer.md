# An AOT cache's maker ran an interface's initializer

**Found by** a model tester.

**Showed as.** Without the JDK's archive, `prepare` ran the initializer a second time.

**Cause.** The JVM links each lambda in the list.

**Fix.** Such a cache gets none of the service's lambdas. The case failed before the fix.

**Cost.** Its starts make those lambdas anew. That was not timed.

**Test.** `faults/aot/aot-maker-runs-an-interfaces-initializer`.
