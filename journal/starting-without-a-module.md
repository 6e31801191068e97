# Starting the agent without `java.instrument`

**Problem.** The JDK starts a Java agent only with that module, and finds its class by a search that opens jars. A service with `-m` so gained a module. One with its own archive of classes, which a longer boot path would spoil, lost the properties for jars that its `main` set.

**What failed.** Hiding the module afterwards left its classes, which the JVM had loaded for the agent.

**Decision.** `start.so` is a native agent that holds our two first classes. Once the JVM is up, it defines them in the boot loader, exports `jdk.internal.module` to the engine, and calls `BareStart`. Java writes that library at build time, as it does `heap.so`, so there is no new C.

The engine used `Instrumentation` for three things:

| Use | Without it |
| --- | --- |
| Opening packages of `java.base` | `Modules.addOpens` |
| Turning an AOT cache off | JVMTI's own function, now in every start |
| Waiting for later agents | The library listens for the JVM's start a second time, from within its first callback. That makes it the last listener. |

The launcher uses the library only where the old way differs from plain `java`. Usual starts are as before. Giving them the library too would delete `boot/agent.jar` and most of `ClassPath`, but fixes no known bug.

**What we got wrong at first.** `Native` looks up the JVM's symbols through the libraries that the boot loader has loaded. The JDK's library for agents had always been one, and now there could be none. `BareStart` loads `zip`. And an environment of JVMTI 1.0 may not lengthen the boot path of a running JVM.
