# The agent watched a method that linking had freed

**Found by** a model tester, at e0f0cbc.

**Showed as.** SIGSEGV on the gate's thread, in an instance that loaded an old class file with `jsr` and linked it later.

**Cause.** `Search` took a method's id as soon as its class was loaded. Linking replaces and frees such methods, and the id still pointed there.

**Fix.** `ClassLookout` waits until a class is linked, and `Routine.memberIn` gives no method that linking may replace.

**Cost.** None: no method runs before its class is linked.

**Test.** `faults/claims/old-class-method-freed-under-the-lookout`.
