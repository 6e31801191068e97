# Code that ran before the agent was told the added heap

**Found by** a model tester, at 160ad050.

**Showed as.** A service's own system class loader, or an agent in `JAVA_TOOL_OPTIONS`, was told 72 MiB for `-Xmx64m`, and saw our properties. A service that sized its direct buffers by that died of `OutOfMemoryError`.

**Cause.** `heap.so` enlarges the heap before any Java runs, but we hid that only at JVMTI's `VMInit`, in our place among the agents.

**Fix.** `start.so` runs a first step, `instance/Arrival`, at `VMStart`. That comes after the module system and before the system class loader and every `premain`. It hides the heap, the properties, the options and the command line. The code that took back the JDK's copy of the options is gone, as nobody can have asked by then.

**A mistake on the way.** Before its boot has ended, the JDK records an opened package in another table. So the classes of `WeakPairMap` were first loaded by a later opening, on our thread. `agent-threads-start-jdk-classes` showed it, and that opening is now on the main thread.

**Cost.** None that we could measure: the quickest of 30 starts reached `main` in 88.6 ms, against 87.8.

**What remains.** A native agent's `Agent_OnLoad` still sees our `-D` options.

**Test.** `faults/launcher/system-loader-is-told-the-added-heap`.
