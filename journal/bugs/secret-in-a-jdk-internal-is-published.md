# A secret that is written into the JDK's internals is published

**Found by** a model reviewer, with [the finals that keep their old values](final-of-a-public-object-is-trusted.md).

**Shows as.** A seeder's service writes a PIN into a final of `VarHandle.AccessMode` through `Unsafe`. An entry then has the PIN's digest, which a reader can guess.

**Cause.** Shared code folds the JDK's handles, offsets and internals, and a seeder takes their values for the build's. No hook sees the write.

**What failed.** We coded three fixes, and none is in.

| The seeder | The secret | But |
| --- | --- | --- |
| Folds no text from a field of the JDK's | Hidden in the case | A number that was written into `UnsafeConstants.PAGE_SIZE` was published as it stood. |
| Folds no static or final of the JDK's | Both hidden | C2 crashed in `vector-mask-crashes-the-seeder`, and `dontinline-misses-a-handle` failed. A `ConcurrentLinkedQueue` took twice as long, in one run. |
| Refuses code that has folded one of their numbers or texts | No entry | That takes `ConcurrentHashMap.get`, and the method that the case demands an entry for. `OrdinaryJavaIT` had not ended after four minutes. |

With the last, which there refused any folded number, payments had 3,811 entries in place of 4,266, and an instance's own C2 compiled 464 methods in place of about 250. That is one run.

**Fix.** A seeder [checks each value against a clean JVM's](../clean-values.md). `faults/secrets/secret-in-a-handle-or-a-table-is-published` tries six more places.

**Test.** `faults/secrets/secret-in-a-jdk-internal-is-published`.
