# A field id from JVMTI got past the tripwires

**Found by** a model tester.

**Showed as.** Shared code kept the length of a static array that native code had replaced.

**Cause.** The hook on making an id covered JNI's two callers, and not `GetClassFields`.

**Fix.** It covers that too.

**Cost.** Code that folds a class's statics is dropped when a native agent lists that class's fields.

**Test.** `faults/claims/static-overwritten-past-the-tripwires`.
