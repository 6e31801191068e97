# One question to Unsafe made the statics of all reflected classes private

**Found by** `OrdinaryJavaIT`, after the fix of [overwritten-final-is-published-after-a-collection](overwritten-final-is-published-after-a-collection.md).

**Showed as.** Methods that called a `VarHandle` in a class that had been reflected on were not shared.

**Cause.** A seeder took any call of `Unsafe.staticFieldOffset`, even its own, and any trace of reflection on a class for a write to that class.

**Fix.** That guess is gone. Outside the JDK [the operator decides](guarded-final-is-published.md), whatever was reflected on. In the JDK, hooks tell which class was asked for.

**Cost.** Such a method is shared only if `--public` names its handle.

**Test.** `OrdinaryJavaIT` has its handles in the class that its driver reflects on again, and names them with `--public`.
