# A handle's field could be overwritten at a guessed offset

**Found by** a model. It is what [the fix for such fields](field-of-a-handle-is-trusted.md) had left.

**Showed as.** A service searched a handle for its bound argument, and overwrote that through `Unsafe`. Shared code kept the old one, as plain `java` does once it is hot.

**Cause.** The hooks heard only a question that names a field, and a store into a class.

**Fix.** [The hooks on stores](../compiled-stores.md) now also watch method handles and variable handles. The native methods look at the object's class, C1 calls those, and C2 tests an object of unknown type for both classes.

**What failed before.** [A hook in the native methods alone](../patches/stores-into-any-object.patch) missed a store that other objects had made hot. We had believed that C2 would have to test for every class with a folded field, and that the hook would have to know its caller. But a service's values lie only in handles, and the JDK stores into only two words of one, which the hook leaves out by their offsets.

**Left.** A guessed store into a handle's form, or into the objects behind a handle, such as its member or its type. An id from JVMTI was thought to be unheard too, but is heard in any class that has a static, and we saw that work for a bound argument.

**Cost.** Each store through a native method of `Unsafe` enters the VM once more. A library's compiled store into an object of unknown type has two more comparisons. A loop of nothing but such stores took 0.9 to 1.0 ns for each against 0.5 to 0.8, in three alternating runs on a busy machine.

**Tests.** `faults/claims/guessed-field-of-a-handle-is-trusted` and `guessed-field-of-a-handle-is-set-by-hot-code`, which we saw fail without the fix. `field-of-a-handle-is-set-by-an-id-from-jvmti` passed before too.
