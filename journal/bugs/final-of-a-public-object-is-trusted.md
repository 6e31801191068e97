# What shared code still folds can be overwritten unseen (open)

**Found by** a model reviewer, at e0f0cbc. It is what [the fix for the JDK's finals](final-of-a-jdk-object-is-trusted.md) has left.

**Shows as.** A seeder's `--public` names a static that holds a record. An instance overwrites the record's field through `Unsafe` after 20 calls, and keeps the old value.

**Cause.** Shared code folds what `--public` names, which constant a service's enum has in a static, the fields of a `Class`, and the JDK's handles, offsets and internals. Hooks see such a *static* being located,
unless its offset is guessed or was asked for before they were laid. They see nothing of an object's field. A secret that is written into one of the JDK's handles or internals is published likewise.

**Why no hook can do it.** The write is one store instruction of compiled code, and the case asks the VM for nothing. Comparing the values again later would leave wrong answers until then.

**What was tried.** Not to fold, which is the fix for all other finals. For `--public` that is what leaving the option out does, as the case's control shows. An access through a handle that is no constant is many times slower,
and nearly every concurrent collection and lambda of the JDK's makes one, so such methods could not be shared.

**Tests.** `faults/final-of-a-public-object-is-trusted` and `faults/secret-in-a-jdk-internal-is-published`, which are expected to fail.
