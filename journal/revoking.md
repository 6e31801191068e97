# Revoking a build's code

[A final revocation](final-revocation.md) has since replaced the lifts, the purges and the count of silent instances.

**Problem.** Only a restart took bad code out of an instance. `retire` empties the cache, but instances keep what they run, and a seeder publishes it again.

**Decision.** A revocation is a note whose number is odd, as a pin is. So it is saved, replicated and recovered by the code that does that for entries, and a lift
cannot be replayed into another cluster. Three things are new.

| Where | What | Why not the obvious way |
| --- | --- | --- |
| Node | It looks the note up as each answer to a follower leaves, and sends a flag in place of the code. | The first sketch let the feed carry the note. But a pack is built ahead and ordered by hotness, so a new instance would install code before it came to the note. And ad5bf258's instances ignore unknown notes; now they are refused. |
| Instance | The receiver ends, one pass over the code cache deoptimizes all that has the name of shared code, and a lift starts a new receiver. | Discarding routine by routine lets running frames finish, misses code that an earlier receiver installed, and leaves `Losses` to put it back. |
| Command | It counts the polls that say "revoked" in the census. An instance says so only after the pass. | Acknowledgements as notes would be 4,000 saved writes. |

An instance takes the revocation for lifted only on an answer that is complete. A partial pack may come from a disk that missed the note.

## Retiring

Notes go with their epoch, so a retire would have lifted a revocation unasked, and a running seeder would have published the same code. The first run of the case showed it.
Now no retire takes a revoked build. To lift first and retire then would let the bad code in for a moment, so `--lift --purge` does both in one vote.

A model that reviewed this found that a chosen seeder then published its code again, and an operator cannot tell which pods those are. Such a seeder now ends its seeding at a revocation.
It also found that a name with two builds, as for two collectors, was refused. Now all are revoked, unless they are of different services or main classes.

One trial saw a start get 42 entries after a purge, through a relay. A relay cannot cause that: it serves only the segments that a node's sealed answer to this very request has named.
Reading that path did show a race. A node chose segments of the old epoch, the purge landed, and the check for a revocation then looked at the new epoch, found none and let them go. The same held while the disk had dropped the note and the shelf had yet to tell.
The check now takes the segments' own epoch (`RevocationsTest`). That race needs a request that overlaps the purge, so a newly chosen seeder remains the likely source of the 42.

## How long it takes

Two instances of payments under full load with G1, three nodes and the command shared three cores. From the saved note until the command had counted both took 0.13 to 0.48 s in four runs,
two of them a second after the instances' start. Their answers equalled plain `java`'s through the drop and the lift.

With 800 idle clients in one process and five real nodes, on three cores, the last heard after 171, 465 and 482 ms in three revocations, counted from before the note was sent. Those clients had no code to drop.

A third revocation of the same build was not heard for over 10 s. I had counted on the note to end the held polls, but it has the text of the first, and the feed leaves out what it has sent.
The case had passed with its long timeout. A held poll now looks at each heartbeat, twice a second.

## What it does not do

- It is all or nothing for a build. One routine cannot be revoked.
- A cut-off or frozen instance runs the code until it is back. The command cannot know how many are cut off.
- The small runtime's optimized code has no safepoints, so a guest that stays in one long call keeps its code. The command lists it as unconfirmed.
- The whole fleet goes back to the interpreter at the same moment. Spreading that out would break the 2 s.
- The command first asks the nodes for their status, to find the build. It gives a node that hangs a quarter of a second past the majority, and does not count that node's followers until they have moved.

## Tests

`faults/cluster/bad-code-stays-in-running-instances` follows the runbook with real JVMs that spin inside shared code, and reads the deoptimization from HotSpot's own trace.
`RevokingTest` has the nodes' side, and `GateTest` the small runtime's.
