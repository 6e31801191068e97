# Review of the proofs that a difference cannot be fixed

A model read these proofs as a second reader. It wrote none of them. Its runs were under plain `java`, on Temurin 25.0.3 and busy cores.

## `agent/identity-hashes-differ`

[The proof](../bugs/identity-hashes-differ.md) **holds for any design with a Java agent**, which is all that it claims. In two runs each, the first hash in `main` was 724542711 without an agent, and 918221580 with an empty one. The module `java.base` had 414493378 beside the empty agent, as the journal says. So it gets its hash before any of our code runs.

## `stack/recursion-finishes-where-java-overflows`

[The proof](../stack-depth.md#a-recursion-that-finishes) **holds**. `Depth` gave the journal's 7,867 levels under `-Xint` and 39,341 when hot. Cold, it gave 9,091 where the journal has 14,529, so the same command has no one depth.

It does not show that the gap must be as wide as it is. The doubling of stacks is a choice, and the entry says so.

## `claims/locals-die-from-the-third-call`

[The proof](../bugs/locals-die-from-the-third-call.md) **holds only for a cache that gives code to young methods**. Under `-Xbatch` the key was there after 20 and 150 calls, and gone after 2,000. Under `-Xint` it stayed.

"Plain `java` changes at no fixed call" does not cover the case, whose 21st call is always interpreted. Two variants of each entry could pass both cases: one that retains locals and counts the calls of all that it inlines, and then one that does not. That is a second tier of shared code, with twice the entries. Nobody has built it, so this fix is costly but not shown to be impossible.

## `claims/final-of-a-public-object-is-trusted`

[The proof](../bugs/final-of-a-public-object-is-trusted.md) **holds only in part**. It was read, and not run. It says that no hook sees the store, but `CompiledStores` and `UnsafeNatives` now see a service's stores through `Unsafe` into a class's statics. They could look for folded objects too, at the price of a lookup at each such store into any object. That has not been tried.

A store through a raw address would still go unseen, and for that the proof holds. Taking the folding out of `--public` would close the case, and end the option's purpose. For handles and the JDK's internals there is a failed attempt, and no proof.

## `secrets/branch-shows-a-private-value`

[The proof](../bugs/branch-shows-a-private-value.md) **holds**. It was read, and not run. What is published depends on what ran, and an instance must be able to read it. Decoy entries for methods that never ran would pass the case, but code without a profile can be told from code with one.

## `agent/jdk-classes-of-the-agent-come-early`

[The entry](../agents-classes-and-names.md#classes) **proves that the kind stays, but not that this case must**. An empty agent already loads classes that plain `java` does not. The case's `TreeSet` is ours, and private copies could remove it. They are still not built, and replacing that one class would only fit the script.
