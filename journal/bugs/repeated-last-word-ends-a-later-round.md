# A seeder's repeated last word ended a later round, and one that nobody heard was lost

**Found by** a model, by reading, while it built [one state of seeding](../one-state-of-seeding.md).

**Showed as.** In the simulation, a `reseed` counted as met although its seeder had only begun. And a seeder that finished during an outage of over a minute left its round open.

**Cause.** A seeder repeats that it is done for a minute while any node does not answer. A node that had restarted, or had learnt of the next round, took that word for the next round's. After 20 tries the seeder fell silent, even if no node had heard it.

**Fix.** Only a seeder that a node has seen at work ends a later round there. A seeder that has had no answer for 6 s first says that it is at work, until a node answers. A node also tries again each second to store a round that its store has refused.

**Test.** The two tests `ElectionTest.lastWord_*`. The retry of a refused stamp has none.

**Cost.** An agent of 160ad050 that finishes a later round while all nodes restart is not believed, and the next start seeds.
