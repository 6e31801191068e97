# What shared code still folds can be overwritten unseen (open)

**Found by** a model reviewer, at e0f0cbc. It is what [the fix for the JDK's finals](final-of-a-jdk-object-is-trusted.md) has left.

**Shows as.** A seeder's `--public` names a static that holds a record. An instance overwrites the record's field through `Unsafe` after 20 calls, and keeps the old value.

**Cause.** Shared code folds what `--public` names, which constant a service's enum has in a static, the fields of a `Class`, and the JDK's handles, offsets and internals. Hooks see such a *static* being located,
unless its offset is guessed or was asked for before they were laid. They see nothing of an object's field.

**What failed.** We had the seeder fold a `--public` static, but no field of the record in it. The case then passed. But with the number in a static itself, which the service found by searching
its class's object for the old value, the instance kept 5 where plain `java` had 9. So that only moves the difference, and is not in. Folding nothing of the JDK's [failed too](secret-in-a-jdk-internal-is-published.md).

**No fix is possible** for what `--public` names. The option's one purpose is to put the value into the code. The write is one store instruction, and the service need ask the VM for nothing, so no hook sees it.
Comparing the values later would leave wrong answers until then, and comparing them at each use is the load that the option removes. Without the option the answers are right, as the case's control shows.

**Test.** `faults/claims/final-of-a-public-object-is-trusted`, which is expected to fail.
