# A secret in a final of a record, a lambda or the JDK was published

**Found by** a model reviewer, at e0f0cbc. It was the next leak through the analysis after [a trace of writes failed](overwritten-final-is-published-after-a-collection.md).

**Showed as.** A PIN that `Unsafe` had written into a record, into a lambda's captured value or into a static of the JDK's stood in an entry.

**Cause.** The analysis said what an initializer gave a static, and took for granted that nothing else had written it or its object since.

**Fix.** The analysis now reads only the JDK's initializers. Any other static is private unless `--public` names it, so no path leads to a service's record or lambda. An enum's constant shows which
it is, if the object that C2 read has its field's name and place. Compile-time constants need no rule, as they stand in the instructions.
A seeder lays the hooks that instances have, and hides the statics of a JDK class once `Unsafe` or JNI has been asked for one. If `Unsafe` was asked before the hooks, that holds
for each class that had given out its fields by then.

**Cost.** Shared code loads a service's statics, and a method that calls a handle in one is left to each JVM's C2. [Installs hardly changed](../stricter-secrets.md#statics-outside-the-jdk).

The JDK's objects have [a fix of their own](secret-in-a-jdk-object-is-published.md).

**Test.** `faults/secrets/guarded-final-is-published`, and `PublicityTest`.
