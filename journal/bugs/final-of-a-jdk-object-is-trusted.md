# A final of one of the JDK's objects is trusted (open)

**Found by** a model reviewer, at e0f0cbc.

**Shows as.** A service writes a number into the ordinal of `TimeUnit.DAYS` through `Unsafe`. If it does so after an install, shared code keeps the old value. If a seeder does so first,
the entry holds the number. The finals of an object that `--public` names keep their old values too.

**Cause.** C2 folds the finals of the JDK's objects, of records and of lambdas. Plain `java` does so too, but only in hot code.

**What was fixed.** [A service's records and lambdas, and the JDK's statics](guarded-final-is-published.md). Hooks see a static being located. They miss one whose offset is guessed or
comes from the JDK's internals. They also miss one that was asked for before they were laid: by an instance that writes later, or in a seeder by a handle, or before the lists of that class's fields were collected.

**Why hooks cannot do it.** The write is one store instruction of compiled code, and an object's first field is always at 12. The cases ask the VM for nothing.

**Test.** `faults/final-of-a-jdk-object-is-trusted` and `faults/secret-in-a-jdk-object-is-published`, which are expected to fail.
