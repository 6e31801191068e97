# The feed beside a large pack deadlocked with a transformer

**Found by** a model tester, trying to break [the side feed](large-pack-delays-saved-entry.md).

**Showed as.** An instance with a pack of over 4 MiB hung for good beside an agent whose transformer has a lock, and is the first to use a fair one.

**Cause.** The side feed's fair lock loaded `ReentrantLock$FairSync` on the follower's thread.

**Fix.** It is among the classes that are loaded before `main`.

**Cost.** One more class at the start.

**Test.** `faults/client/side-feed-deadlocks-with-a-transformer`. The census of `faults/agent/agent-threads-start-jdk-classes` reads no large pack, and so missed it.
