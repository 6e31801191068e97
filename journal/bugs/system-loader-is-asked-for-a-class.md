# System loader is asked for a class

**Found by** a model.

**Showed as.** A service's own system class loader was asked for `jdk.internal.module.Modules` before `main`. If it hid that class, the JVM printed a stack trace and got no shared code.

**Cause.** `start.so` used JNI's `FindClass`, which asks the system class loader when no Java method is on the stack.

**Fix.** The agent's class in the boot loader finds the class. It costs nothing.

**Test.** `faults/launcher/system-loader-is-asked-for-a-class`.
