# A pack needs a majority

## The problem

A node handed out packs without asking its peers, so that a herd could boot from a lone survivor. A process that was cut off and replaced therefore
[served a build whose retire had succeeded](bugs/replaced-process-serves-retired-pack.md). It cannot tell its case from a lone survivor's, so one of the two promises had to go.
A cold start costs time, and retired code may have been retired because it is wrong.

## Options

| Design | Why not |
| --- | --- |
| A lease from the peers | `retire` would have to outwait it, and a paused process can overrun any lease. No other read trusts a clock. |
| Ask a majority only whether this process is still the member | It needs no pull and no sync, so it is the thing to try if boots become slow under heavy publishing. But it is a second kind of barrier, and a pack could still lack saved entries. |
| Let boots join the polls, which share one round each 100 ms | It adds 50 ms to the mean start. |
| The barrier of fetches, with one in flight for all boots (chosen) | |

Only the last was built. A lone boot waits for one round between the peers, and all that arrive during a round share the next.
`HerdTest` boots 800 at once in the simulation, and allows them eight more requests between the peers than an idle second has.

The barrier brings all that was saved, so the pack is extended to it, and the allowance of 250 ms for a stale pack is gone.
The simulation and the checker of `faults/lib/cluster` now hold packs to the same rules as polls.

## Partial packs

A majority that cannot rule out an old disk still hands out packs, or every start would be cold after a power cut that one node did not survive.
So does a node without room to extend its pack. Both mark the pack as partial. Clients of earlier releases cannot read the mark, and get the pack without it.

## What it cost

Starts are cold while a majority is down. Four fault cases had used a lone survivor to get a pack from a cluster that saves nothing. They now use two nodes of which one is unconfirmed.
One of them still passed, without receiving any code, and now checks that it did.
