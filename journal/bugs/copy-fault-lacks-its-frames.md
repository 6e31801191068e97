# A failed copy of an array lacked its top frames

**Found by** a model tester.

**Showed as.** The trace of an instance's first exception from `System.arraycopy` or `Arrays.copyOf` started in the caller, as plain `java`'s does only in hot code.

**Cause.** Where such copies have often failed in a seeder, or C2 cannot redo the target's allocation, its intrinsics have the VM throw from the caller's frame.

**Fix.** All those throws go through one entry of the VM's, `slow_arraycopy`. A seeder refuses code that calls it, and leaves that method to each JVM's C2. A copy that C2 has checked
beforehand has no such call: a bad one goes to the interpreter.

**Cost.** 19 of about 4,000 entries of payments. [The samples](../stricter-claims.md#copies-inlining-and-opcodes) still start warm.

In a method that fails all the time, the refusal can come in one seeding and not in the next, as `OrdinaryJavaIT` showed.

`Array.newInstance` has [a fix of its own](new-array-fault-lacks-its-frames.md).

**What failed.** Hooks that made C2 call the real method there.

- To ask `arraycopy_restore_alloc_state` beforehand crashed C2, as that function also rewinds the parser.
- A hook that had `inline_arraycopy` decline left arrays full of nulls in the seeder. That function is the only one of its neighbours that the caller does not jump to, so the
  C++ compiler has probably found that it always succeeds, and the copy was dropped. A hook's result may be ignored wherever caller and callee are of one source file.

**Test.** `faults/claims/copy-fault-lacks-its-frames`.
