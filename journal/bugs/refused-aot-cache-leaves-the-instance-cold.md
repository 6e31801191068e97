# An AOT cache that the JVM refused left the instance cold

**Found by** a model tester.

**Showed as.** With `--aot` and a jar of the same bytes but another time, an instance installed no entry.

**Cause.** The JVM checks more than the key did. If it refuses a file, it also does without the JDK's own archive, and that makes another build.

**Fix.** The key also holds the jars' times, their order under a wildcard, the JDK's build and the layout of objects. See [the AOT key](../aot-key.md).

**Cost.** A start first asks a JVM for its layout if its heap's options differ from the maker's, or take a share of a machine with over 30 GB.

**Test.** `faults/aot/refused-aot-cache-leaves-the-instance-cold`.
