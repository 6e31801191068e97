# Declared methods come in another order

**Found by** a model tester.

**Shows as.** Jackson wrote the properties of a class with `getBlockSize` in another order than under plain `java`. No cached code is needed. The case passes at e0f0cbc.

**Cause.** HotSpot sorts a class's methods by the addresses of their names, and makes a name when the first class has it. We load `AESCrypt`, which has that name, before `main`.

**Fix.** [Our own classes bring no such names any more](../agents-classes-and-names.md), and `AESCrypt` is not loaded. About 200 words remain, from the JDK's classes that the agent needs, as any agent needs some.
We gave three classes a getter that is named as one of `java.instrument`'s, and ran each JVM seven times:

| The getter comes first | `getObjectSize` | `getAllLoadedClasses` | `getSnapshotTransformerList` |
| --- | --- | --- | --- |
| Plain | 4 | 4 | 0 |
| An agent whose `premain` is empty | 7 | 7 | 7 |

So even an empty agent moves the order, and plain `java` does not always repeat its own.

**Test.** `faults/agent/declared-methods-come-in-another-order`.
