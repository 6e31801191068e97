# `explain` and a reader's key deadlocked with a transformer

**Found by** a model, as what [an earlier fix](agent-start-deadlocks-with-a-transformer.md) had left.

**Showed as.** A service with one thread hung for good, after `explain` or with a reader's key, beside an agent whose transformer takes a lock.

**Cause.** The agent's threads loaded classes of the JDK, which runs each transformer there. A full heap could also have broken such a class for the service.

| What loaded them | Fix |
| --- | --- |
| Lambdas and streams in `explain` and the seeder's probe; a regular expression in the statistics | Plain loops |
| The JDK's X25519, with `BigInteger` | Seven classes of Bouncy Castle's, which start none of the JDK's. `StubCryptoTest` compares them with the JDK's. |
| The JDK's AES and SHA, where the VM has no stubs | They run once before `main` |
| `ProcessBuilder`, in a seeder that tells `await` that it cannot seed. It also started the common pool and looked for the service's `LoggerFinder` | `posix_spawn` |
| About 80 classes that were loaded before `main` only beside an agent on the command line, though one may be attached | They always are, with a few more |

**Cost.** The main thread's CPU time up to `main`, with a dead cache, went from 91 to 94 ms. With `-XX:-UseAES -XX:-UseSHA` it went from 89 to 152 ms. These are medians of 15 alternating
starts on a loaded machine.

**Limits.** The list is what runs have shown, so a path that none took may still need a class. A JVM in which we cannot call C would still use `ProcessBuilder`, but we found none: no collector or other flag that we tried leads there, and no agent can wrap our native methods.

**Test.** `faults/agent/late-jdk-class-deadlocks-with-a-transformer` hung twice before. `faults/agent/agent-threads-start-jdk-classes` reads from the JVM's log that our threads load and start no class of the JDK.
