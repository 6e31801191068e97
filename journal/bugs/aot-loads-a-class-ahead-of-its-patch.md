# An AOT cache loads a class ahead of its patch

**Found by** a model tester, with Byte Buddy's recipe for a class that is not loaded yet.

**Showed as.** A service asks `findLoadedClass`, and defines a patched class if there is none. With `--aot` it got the jar's class, and so ran unpatched or failed to start.

**Cause.** The JDK's own loaders take a class from an archive within `findLoadedClass`, whoever calls that. Our hook stopped it only while an agent transformed classes.

**Fix.** The hook asks the JVM for the caller's class, and gives a cached class only to `BuiltinClassLoader`. A permit that comes with the class's lock would not do, since Byte Buddy takes that lock too.

**Cost.** A walk over three frames for each class that a start with `--aot` looks for. It was not timed alone.

**Test.** `faults/aot/aot-loads-a-class-ahead-of-its-patch`, on every JDK 25. We saw it fail without the fix.
