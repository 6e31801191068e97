# A call of a method that is no longer public threw with another message

**Found by** a model reviewer of [the receivers by context](../reviews/receivers-by-context.md).

**Showed as.** An `IllegalAccessError` that named the method, where the interpreter's has no message and comes from `Unsafe.throwIllegalAccessError`. It needs classes that were compiled apart.

**Cause.** The interpreter calls through the receiver's table, which has that method of `Unsafe` in such a place. Compiled code asks the VM to fill its inline cache, and the VM throws by itself.

**Fix.** The hooks of `install/MissingMethods` now run on both JDKs. If the VM denies such a call, they call that method of `Unsafe`. For an instruction they do so only once it is resolved, since the interpreter too gets the VM's error until then.

**Cost.** Two more hooks on JDK 25, which run when an inline cache is filled. The JVM's own compiled code now throws as its interpreter does.

**Test.** `faults/claims/hidden-method-throws-another-message`, for an instruction and for a handle.
