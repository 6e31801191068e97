# A half-copied plugin jar stopped the server

**Found by** a model tester, at e0f0cbc.

**Showed as.** `serve` ended with status 1, and blamed a class of the build.

**Cause.** `PluginPath` passed its `IOException` on, into the interpreter.

**Fix.** It passes over what it cannot read, as `java` does, says so once, and tries again at the next search.

**Cost.** None measured.

**Test.** `faults/small/half-copied-plugin-jar-stops-serve`, and `BuildClassesTest`, which cuts a jar at every byte.
