# An AOT cache hid methods from the flight recorder

**Found by** a model tester.

**Showed as.** A trace of a method recorded 0 of 10 calls.

**Cause.** The recorder rewrites a class as it is parsed, and a class from the cache is not parsed.

**Fix.** Once the recorder has a filter, the JVM finds no class in the cache, neither the service's nor the JDK's. The case failed before the fix.

**Cost.** Such a start gains less from its cache. That was not timed. It may also record a class of the JDK's own archive, which plain `java` misses.

**Test.** `faults/aot/aot-hides-methods-from-jfr`.
