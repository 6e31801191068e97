# A field of a public object kept its old value

**Found by** a model reviewer, at e0f0cbc. It is what [the fix for the JDK's finals](final-of-a-jdk-object-is-trusted.md) had left.

**Showed as.** A seeder's `--public` named a static that held a record. An instance overwrote the record's field through `Unsafe` after 20 calls, and kept the old value.

**Cause.** Shared code folded all that such a static led to, and no hook sees a store into an object.

**Fix.** `--public` lets code fold the static, but no field of the object in it, unless that is a handle. We had rejected that once, because a service could also guess where the static lies. Hooks have since come to see such stores.

**Fixed later.** [Handles and the JDK's internals](field-of-a-handle-is-trusted.md).

**Cost.** Code loads the fields of public records and lambdas. It loads a public text, box or collection of the JDK's from its static, if it looks into it. That was not timed.

**Test.** `faults/claims/final-of-a-public-object-is-trusted`, which we saw fail without the fix.
