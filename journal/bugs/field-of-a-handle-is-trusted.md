# A handle's own fields could be overwritten unseen

**Found by** a model. It is what [the fix for public objects](final-of-a-public-object-is-trusted.md) had left.

**Showed as.** A service overwrote a handle's bound argument through `Unsafe`, and shared code kept the old one.

**Cause.** Shared code folds the fields of handles, of a `Class`, and of the JDK's internals. Only the questions for a static's place were heard.

**Fix.** Such a field has the same two marks as a static. A question for its `Field`'s offset, or for a setter, discards the code that has folded a field of its class, and no code that folds this field goes in again. `heap.so` notes the early questions. Texts and boxes are left out, as many libraries ask for their fields.

**What failed.** [Folding nothing of the JDK's](secret-in-a-jdk-internal-is-published.md). Every lambda and concatenation goes through handles.

**Left.** [Other ways to the field](guessed-field-of-a-handle-is-trusted.md).

**Cost.** An entry has nine more bytes for each class whose fields it has folded. With the statics' classes, that is 0.3% of the code of `shop` and of `quotes`. In a boot and a few requests, those samples asked only for `Random.seed` and `Buffer.address`, which no code folds, so they lose no entry.

**Test.** `faults/claims/field-of-a-handle-is-trusted`, and `field-of-a-handle-is-found-otherwise` for reflection and early questions. We saw both fail without the fix.
