# A handle's own fields can be overwritten unseen (open)

**Found by** a model. It is what [the fix for public objects](final-of-a-public-object-is-trusted.md) has left.

**Shows as.** A service overwrites a handle's bound argument through `Unsafe`, and shared code keeps the old one.

**Cause.** Shared code folds the fields of handles, of a `Class`, and of the JDK's internals. No hook sees a store into an object.

**What failed.** [Folding nothing of the JDK's](secret-in-a-jdk-internal-is-published.md). Every lambda and concatenation goes through such handles, so refusing their users would keep most services cold. A hook on stores through `Unsafe` could look the object up, but would miss a raw address.

**Test.** `faults/claims/field-of-a-handle-is-trusted`, which is expected to fail.
