# The rest of a download

## The problem

A follower's position accounts only for whole answers, and its chain value only means something at a node with the very same segments. So [a download that broke started over](bugs/broken-download-starts-over.md) at a node that had planned its pack with other entries, and a feed did so at any other node.

## Options

| Design | Result |
| --- | --- |
| Packs in the order of arrival | Tried earlier. The hottest routines no longer come first. |
| The follower skips segments of the new pack | Not built. A segment's claims serve all later ones, so each would need two frames. |
| A bound on each answer, with a position in the middle | Not built. A position speaks of every member's log, which a node knows only for whole views. And a poll must bring all that was saved before it, so no design has both that promise and a bound. |
| The follower tells the hotness at which it stopped | Not built. The node must write a chain for that too, and it says nothing of a feed. |
| **The follower lists the variants that it has** | Chosen. It is exact, and the same for a pack and a feed. |

The list had been turned down because a node would build a pack for each follower of a herd that has just lost a node. Three things bound that.

- Followers of one node have read the same segments, so their lists lie inside each other. A follower takes any chain that leaves out over half of its list, and nothing else.
- A channel builds one such pack at a time, and none while other packs wait for a permit. Past that, a follower starts over as before.
- A follower tells only once it has read a segment of which over an eighth are repeats, and only if it had four segments and four more are to come. So nodes whose packs agree never see a list. Nor does a node of an earlier release, since the follower has seen its revision by then.

A chain that leaves variants out begins from a hash of their list. Otherwise its first segments could equal those of a whole pack, and a follower without those variants could go on in it.

## What failed

The first client told again whenever a new chain brought repeats. In the simulation, a follower that had joined another's chain then asked for ever, since that chain had repeats of its own. A node is now told again only once a quarter more has come.

It also waited for a segment of which most entries were repeats. By reading, a node with another order spreads them, so that much could come twice before that.

## What it costs

- A follower keeps 8 bytes of heap for each entry until its answer has ended.
- A download that would have started over wastes one segment and what was in flight, makes one more connection, and sends about 9 bytes for each entry that it has.
- The node plans and compresses the rest. Where links are fast, that takes longer than sending the whole pack again.

## What stays

A follower that reads through a relay starts over, since the relay's segments are shared. So do those of a herd that find a channel busy with another list.
