# A handle's field can be overwritten at a guessed offset (open)

**Found by** a model. It is what [the fix for such fields](field-of-a-handle-is-trusted.md) has left.

**Shows as.** A service searches a handle for its bound argument, and overwrites that through `Unsafe`. Shared code keeps the old one.

**Cause.** The hooks hear only a question that names a `Field` or a setter. They miss a guess, an id from JVMTI's `GetClassFields`, and a question by name to the internal `Unsafe`, which the JDK itself asks about folded fields.

**Tried.** A model tester gave [the hook on stores into statics](../patches/stores-into-any-object.patch) every object. The table counts the runs, of three, that kept the old value.

| The store is made by | Fresh plain `java` | Hot plain `java` | An instance | With the hook |
| --- | --- | --- | --- | --- |
| Code that runs once | 0 | 3 | 3 | 0 |
| A method that other objects have made hot | 0 | 3 | 3 | 3 |

So the hook does what the case asks and leaves its kind open, and it was left out. Its cost did not show in one noisy timing.

**Not tried.** The rest of that design. C2's code for each of a library's stores would have to test for every class of the JDK's with a folded field, which slows ordinary serializers. [JNI's own questions](field-of-a-handle-is-set-through-jni.md) are heard now. The JDK itself stores into some folded fields, such as a handle's form, so the hook would have to know its caller.

**Test.** `faults/claims/guessed-field-of-a-handle-is-trusted`, which is expected to fail.
**Breaks** B1, J1, as plain `java` does once its code is hot. It takes a service that writes into the JDK's private fields of a handle, and finds them without reflection.
