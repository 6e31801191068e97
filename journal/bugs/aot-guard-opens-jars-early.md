# With `--aot`, asking for a generated class opened all jars

**Found by** a model tester, on [the guard](aot-misses-jar-that-main-updates.md).

**Showed as.** `main` defined a class, asked its loader for it, and then updated a jar that it had not used. Plain `java` ran the new jar, and `--aot` the old one.

**Cause.** `AotGuard` searched the class path for every name. For a class that the loader has, plain `java` opens nothing.

**Fix.** `MadeClasses` follows the loader's list of classes, and the guard passes over those that nobody had asked for. It passes over a null name too. `findLoadedClass` would not do, since it
loads from the cache.

**Cost.** Until all jars are open, the name of each class is read once more; not measured.

**Test.** `faults/aot/aot-guard-opens-jars-early`.
