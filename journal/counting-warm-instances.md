# Counting warm instances

An instance with another heap size than its seeder started cold without a word, and `status` knew only how many polls a node held.

## Where an instance's state lives

| Option | Result |
| --- | --- |
| A note, stored like a name | Not built. Readers cannot store, and 800 instances would cost synced writes for a figure that is stale in seconds. |
| A report to all nodes on a timer, with an instance id | Not built. It adds requests and connections, and needs expiry and a bound of its own. |
| A phrase in each poll, kept with the connection | Chosen. |

A follower has one connection, so the nodes' counts add up, and an instance that ends or moves is gone with its socket. The limit on connections bounds
the memory. The price: an idle follower polls every 20 s, so its state can be that old, and older nodes refuse the longer poll.

The census is a request of its own, so that the status answer and older commands stay as they are.

## The nearest build

Seeders store their traits as a note. An instance with an empty pack sends its own, on a thread of its own, and the node picks a build.

Counting differences picks wrongly: another service with the same heap differs in one trait, and the same service with a larger heap may differ in two.
So traits have an order, and the first one on which the candidates disagree decides.

States and traits come from any holder of a key and end on an operator's terminal. Both ends cut them to one printable line. A value that is cut ends in
a hash, or two long lists of options would look equal.

## Starts as plain java

A JVM that the launcher or the agent turned down talked to no node. So a service on JDK 17, or with a misspelt secret, was on no panel at all.

| Option | Result |
| --- | --- |
| A second JVM with the real client, as for a seeder that cannot seed | Not built. Such a JVM [takes 51 to 74 MB](unseen-client.md) of the service's container, and JDK 8 and 11 cannot run it. |
| A connection that the JVM inherits, so that running instances are counted | Not built. Nothing would open it again after a node's restart. |
| A sealed request from the launcher | Not built. It needs AES-GCM, X25519 and SHA-256 a second time, in C. |
| One request without a key, from a child of the launcher | Chosen. At first the agent started the same child, which the service could see. It now sends the request itself, and so cannot count a start whose options it could not read. |

The child takes 1.0 ms of CPU and 1.0 MB. On two overloaded cores, with a `java` that only exits, 200 alternating launches took a median of 10.5 ms with it and 6.9 without. The quickest took 2.0 and 1.8 ms. All 200 were counted.
It was also tried with JDK 17, a stripped JDK 25, ZGC, Shenandoah, a debugger, and a name that needs the resolver's search list.

At first the child stayed as a zombie where the JVM was a container's first process, and `ProcessHandle` showed it. There the launcher now waits for it, for 50 ms at most.

Since strangers can send it, the cause is one of a few words and not the line's text, which would also show the JDK's version. It counts starts, not running instances.

`increase()` misses the first count of a new series, which is often the only one. So the panel adds up each minute's steps, and the alert goes by the time of the last start.
