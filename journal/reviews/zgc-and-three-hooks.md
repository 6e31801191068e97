# ZGC's heap, and three hooks that moved

A model that had not written them read these commits: the room in ZGC's heap, the locks of a suspended thread, and the three hooks that no longer depend on what a C++ compiler inlines. It did not run ZGC on JDK 25.

- The hook on intrinsics read a field of `JVMState` at an offset that differs between updates, and crashed each seeder on JDK 21.0.10. That was fixed before it landed: the VM is now asked.
- With its switch, ZGC was not refused on JDK 21, where it crashed. It now is.
- All callers of `ciField`'s two constructors lie in the two classes that the hooks name, in Temurin 25.0.3 and in two builds of 21.

**Changed tests.** `Joins` and `Pieces` only work out an offset. Four tests that need a JVM that cannot seed take Shenandoah in place of ZGC. These are as strict as before.
`agent-brings-jdk-classes-and-names` now also allows the classes that plain `java` loads before `main`, which no service can tell from ours. On JDK 21 alone it allows five more, which belong to the known issue about early classes.
