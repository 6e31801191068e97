# Declared methods come in another order (open)

**Found by** a model tester.

**Shows as.** Jackson wrote the properties of a class with `getBlockSize` in another order than under plain `java`. No cached code is needed. The case passes at e0f0cbc.

**Cause.** HotSpot sorts a class's methods by the addresses of their names, and makes a name when the first class has it. We load `AESCrypt`, which has that name, before `main`.

**Why no fix is possible.** To load that class later would mend this one name, and bring back [a deadlock](agent-start-deadlocks-with-a-transformer.md). Every name in any class that an agent loads does the same.
We gave three classes a getter that is named as one of `java.instrument`'s, and ran each JVM seven times:

| The getter comes first | `getObjectSize` | `getAllLoadedClasses` | `getSnapshotTransformerList` |
| --- | --- | --- | --- |
| Plain | 4 | 4 | 0 |
| An agent whose `premain` is empty | 7 | 7 | 7 |

So even an empty agent moves the order, and plain `java` does not always repeat its own.

**Test.** `faults/agent/declared-methods-come-in-another-order`, which is expected to fail.
