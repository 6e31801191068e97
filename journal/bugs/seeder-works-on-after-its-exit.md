# A seeder's service worked on after its exit

**Found by** a model tester. e0f0cbc has it too.

**Showed as.** A service called `System.exit(3)` to stop its worker. As a seeder with the cache down, the worker made eleven more payments.

**Cause.** A seeder compiles and saves in a shutdown hook, for up to 140 s, and all threads run on while any hook does.

**Fix.** That work still starts with the service's hooks, but is waited for in the JDK's last slot, where plain `java` would halt. `LastHook` first suspends every other thread, but those of native agents and
the one that hears signals.

**Cost.** Files marked `deleteOnExit` go before the seeder is done. If one of our threads is blocked for 10 s, on a lock that a suspended thread may hold, the JVM halts with the rest unsaved.

**Limits.** The process keeps its ports and file locks while it waits, and a thread in native code runs until it returns. If the heap is too full to begin the suspension, the service runs on as before.

**What failed.** A thread that is suspended in a critical region of JNI would hold up every collection, so it is let go. To try again later missed a thread that compressed without pause; now we watch for it to leave.
At first that thread was stopped with the lock of the JDK's common `Cleaner`, which our files need, in 7 of 132 exits. Its holder is now let go too.

**Test.** `faults/seeder/seeder-works-on-after-its-exit`, and `faults/seeder/seeder-exits-in-every-way` for a signal, `main`'s return and a virtual thread.
