# Identity hashes and thread ids differ from plain `java`'s (open)

**Found by** an earlier review (K14).

**Shows as.** Output that depends on `Object.hashCode()`, such as the order of a `HashSet` of enums, or on a thread's id, differs. No cached code is needed.

**Cause.** Each thread draws hashes from a generator of its own, and an object keeps the first that it gets. A new thread's seed and id depend on what the JVM has made before.
So plain `java` repeats its hashes, but any change to its start moves them. Five runs of each, on Temurin 25.0.3, were alike:

| Options | The first hash in `main` | In a new thread | That thread's id |
| --- | --- | --- | --- |
| None | `2b2fa4f7` | `437f5be6` | 23 |
| `-XX:ActiveProcessorCount=2` | `2b2fa4f7` | `2799a463` | 21 |
| `-XX:+UseSerialGC` | `2b2fa4f7` | `72dccd9c` | 18 |
| An agent whose `premain` is empty | `7a81197d` | `57cd19a2` | 23 |

**What failed.** We gave the main thread plain `java`'s very state of the generator at the start of `main`, read from a plain run, which is more than an agent could know.

| JVM | A new object | Then `java.base`'s module | A new object, after a lambda and `String.format` |
| --- | --- | --- | --- |
| Plain | 895328852 | 452968124 | 666988784 |
| The empty agent | 895328852 | 414493378 | 1229416514 |
| fleetwarm | 895328852 | 1610427175 | 789451787 |

**Why no fix is possible.** The JVM hashes some of the JDK's objects to start any agent, before its first instruction. They are in hash tables by then and cannot be given others.
Where plain `java` would draw a hash for one, the service draws none, and all later ones move. Only a design without a Java agent could avoid that.

**Test.** `faults/agent/identity-hashes-differ`, which is expected to fail.
