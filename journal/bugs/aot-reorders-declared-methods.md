# An AOT cache reorders declared methods

**Found by** a model tester.

**Shows as.** Jackson 2.18.2 wrote a bean's properties in one order in 12 runs of plain `java` and 12 without `--aot`, and in another in 12 with it. `getConstructors()[0]` is another constructor too.
So many of Joda-Time's 248 classes had another order than in a first run of plain `java`, in three runs each:

| JVM | Constructors | Methods |
| --- | --- | --- |
| Plain | 0 to 1 | 54 to 60 |
| Beside an empty agent | 1 | 131 to 136 |
| fleetwarm | 1 | 95 to 110 |
| fleetwarm with `--aot` | 34 | 190 |

**Cause.** HotSpot sorts methods by the addresses of their names. The JVM that `Dump` starts moves those names into the archive, and sorts the methods again. That sort does not keep the order of methods with one name.

**At first.** No fix was built. The order of methods under plain `java` depends on where `malloc` put their names in that very run, so there is no one order to restore. Leaving each class with two methods out of the file would empty it. The order of constructors is nearly steady, but is the outcome of the same sort. Only taking `--aot` out would close this, and a service has to ask for that option.

**Test.** `faults/aot/aot-reorders-declared-methods`, an expected failure.

**Fix.** `--aot` was [deleted](../one-way-in.md), and this case with it.
