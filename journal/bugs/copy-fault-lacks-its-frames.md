# A failed copy of an array lacks its top frames (open)

**Found by** a model tester.

**Shows as.** The trace of an instance's first exception from `System.arraycopy` or `Arrays.copyOf` starts in the caller, as plain `java`'s does only in hot code.

**Cause.** Where such copies have often failed in a seeder, or C2 cannot redo the target's allocation, its intrinsics have the VM throw from the caller's frame.

**What failed.** Hooks that made C2 call the real method there.

- To ask `arraycopy_restore_alloc_state` beforehand crashed C2, as that function also rewinds the parser.
- A hook that had `inline_arraycopy` decline left arrays full of nulls in the seeder. That function is the only one of its neighbours that the caller does not jump to, so the
  C++ compiler has probably found that it always succeeds, and the copy was dropped. A hook's result may be ignored wherever caller and callee are of one source file.

**To try.** Decline in `Compile::find_intrinsic`, which is called from another file, and keep the copy apart from an allocation that cannot be redone.

**Test.** `faults/copy-fault-lacks-its-frames`, which is expected to fail.
