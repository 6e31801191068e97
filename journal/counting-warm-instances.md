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
