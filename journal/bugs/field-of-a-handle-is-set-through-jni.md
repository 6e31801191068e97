# A handle's field could be overwritten through JNI

**Found by** a model. It is one half of what [the fix for such fields](field-of-a-handle-is-trusted.md) had left.

**Showed as.** Native code set a handle's bound argument, and shared code kept the old one.

**Cause.** JNI's questions were heard only for statics.

**Fix.** `packaging/FieldIds` in `heap.so` hooks `GetFieldID` and `FromReflectedField`, and sets the field's mark itself. So a question from before the agent's hooks needs no note. Once the tripwires are laid, it also calls the one that discards code. To hook JNI's nine setters would slow every store, and JNI gives an id in no other way.

**Cost.** Three more redirected calls before `main`. We did not time them.

**Left.** [A guessed offset, and an id from JVMTI](guessed-field-of-a-handle-is-trusted.md). Agents ask JVMTI for the fields of every class, so to count that would cost them all code with a lambda.

**Test.** `faults/claims/field-of-a-handle-is-set-through-jni`.
