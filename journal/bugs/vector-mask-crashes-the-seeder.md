# A vector mask crashed a seeder

**Found by** a model tester, on [the fix that loads the JDK's finals](final-of-a-jdk-object-is-trusted.md). No release had it.

**Showed as.** SIGSEGV on C2's thread, once a method that calls `VectorMask.trueCount` was hot.

**Cause.** `byte.class` is the static `Byte.TYPE`, which C2 could no longer fold. Its intrinsic for masks takes that argument for a constant, without a check.

**Fix.** In a JVM that has the Vector API's module, the numbers' `TYPE` and that API's own statics are folded again.

**Cost.** Such a seeder's entries trust those statics, as they do the JDK's internals. So an instance that [locates a static of a box](reading-a-jdk-static-turns-code-away.md) takes none that has such a class.

**Test.** `faults/seeder/vector-mask-crashes-the-seeder`. A seeder also gave plain `java`'s result for 60 methods with masks, shuffles, casts and segments, of six types.
