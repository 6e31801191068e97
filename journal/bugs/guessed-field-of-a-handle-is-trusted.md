# A handle's field can be overwritten at a guessed offset (open)

**Found by** a model. It is what [the fix for such fields](field-of-a-handle-is-trusted.md) has left.

**Shows as.** A service searches a handle for its bound argument, and overwrites that through `Unsafe`. Shared code keeps the old one.

**Cause.** The hooks hear only a question that names a `Field` or a setter. They miss a guess, JNI's `GetFieldID`, and a question by name to the internal `Unsafe`, which the JDK itself asks about folded fields.

**Not tried.** A hook on stores, as for statics. Each store of `Unsafe` in the interpreter would enter the VM once more, and C2's code for a library's stores would have to test for each class of the JDK's with a folded field.

**Test.** `faults/claims/guessed-field-of-a-handle-is-trusted`, which is expected to fail.
**Breaks** B1, J1, as plain `java` does once its code is hot. It takes a service that writes into the JDK's private fields of a handle, and finds them without reflection.
