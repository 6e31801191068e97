# The classes and names that the agent brings

**Problem.** The agent shares two of the JVM's tables with the service, and whoever comes first changes what the other sees.

- A class of the JDK is loaded once. An agent that is attached later, and weaves only at loading, [missed those that we had loaded](bugs/attached-agent-misses-jdk-classes.md).
- HotSpot keeps one copy of each word in all class files, and sorts methods by the addresses of their names. So our words [changed the order of `getDeclaredMethods`](bugs/declared-methods-come-in-another-order.md), and with it Jackson's output.

## Names

We had blamed `AESCrypt`. Then we counted the words that can name a method, in `jcmd VM.symboltable`, beyond those of a JVM with an empty agent.
A seeder of the last release had 3,212. Nearly all were our own methods, fields, local variables and literals.

The build now rewrites the agent's jars. `PrivateNames` ends each member's name with an apostrophe, which no name in Java can have. It does the same to literals that look like names, with a call that takes it off, and drops the names of local variables.
Names that the JDK calls, such as `run`, stay. An instance then had 206 such words, 10 of them still ours; those are gone now too. The rest come from the JDK's classes below.

An obfuscator would have given names such as `a`, which obfuscated services have too, and unreadable traces. Ours read `Race.awaitWinner'(Race.java:89)`.
The price is that the agent cannot find its own members by plain names, and that tests which call its classes take `hotspot/target/unmarked.jar`.

## Classes

A small program loads 414 classes, 714 once an empty agent has been attached, and loaded 881 as an instance.

| Option | Verdict |
| --- | --- |
| A second process for the client | It breaks the 200 ms. |
| Private copies of the JDK's classes, renamed as they are loaded | Not built. It needs a rewriter at every start, and cannot reach what shared classes load for us: their exceptions and views, `ApplicationShutdownHooks`, and the tables behind `redefineModule`. |
| Show our classes to a late transformer by redefining them | Not built. We cannot know whether the service would have loaded a class by then, and a real one has loaded most. We would weave what plain `java` leaves alone, which is the more common case. |
| **Do without the classes that agents weave, and pin the rest** | Chosen. |

Tracers weave tasks, futures, queues, latches, sockets and ciphers. `StandIns` puts three small classes on monitors in place of five of `java.util.concurrent`, in the agent's jar only, and fails the build at a call that they lack.
`explain` uses no `FutureTask`. AES keys are expanded by the processor's instruction, and no longer by `AESCrypt`, except in a JVM that has no routines for AES.

We also replaced the reader of `/etc/hosts` by one read of the whole file, to save five classes. That was taken back: `large-hosts-file-fills-service-heap` is why it reads by lines.

**The goal was missed in part.** We wanted no class that the JVM has not loaded anyway. About 90 remain that are neither in the JDK's own list of usual classes, `lib/classlist`, nor loaded for an empty agent, and more that are in that list.
Most are exceptions, collections and helpers of classes that are loaded. `faults/agent/agent-brings-jdk-classes-and-names` fails if one is added, or a word of our own.
`faults/agent/jdk-classes-of-the-agent-come-early` shows what is left, and is open. An empty `-javaagent` has the same effect for 41 other classes, such as `Optional` and `LinkedHashMap`.
