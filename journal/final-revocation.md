# A final revocation, and a count of what is known

**Problem.** Two parts of the kill switch kept failing, and 40 cases had gathered around them.

- `revoke` claimed that no instance still ran the code. No node can tell a dead instance from a frozen one, so it guessed from resets, half-closed sockets, goodbyes and an hour's memory. Seven open cases showed a false pass or a false failure.
- A revocation could be lifted or purged. That needed numbers, tickets, dates and a carry across epochs, and four open cases showed them race.

**Decision.** `revoke` claims that a majority has the revocation, and prints who has confirmed. An operator who knows the size of the fleet gives `--expect`. Nothing undoes a revocation: `--name` is part of the fingerprint, so a new name is a new build.

## Where the fact lives

| Option | Verdict |
| --- | --- |
| Entries of one register build, as the members' ballots are | Not built. Every read would wait for two builds. Nodes of cd585b2e would copy the fact and still serve the code, and their `expire` could retire the register. |
| A new kind of note | Not built. Nodes of cd585b2e would not enforce it, so each `revoke` would have to save an old note too, and a rollback after a retire would end the revocation. |
| The old kind of note, with the highest odd number that cd585b2e compares | Chosen. |

That note has no text and no cohort, so its name follows from the fingerprint. A node that meets the name in a peer's log stores the note in its own epoch, whichever epoch the peer was in, and a retire copies it in the commit that drops the rest. So it needs no order, and neither a vote nor a stale epoch refuses it. The simulation had excused a node that counted a retire's votes alone. It no longer does.

A node of cd585b2e refuses so high a number from a client, but copies it from a peer and then acknowledges it. So the new `revoke` works once one node is upgraded.

## What earlier releases stored

The highest number still decides, so a stored lift holds. Turning each stored odd number into the final note was the obvious way, and is wrong: a node on an old disk has the revocation without its lift. Only `retire` does that, since it has heard every member. A purge lies in the epoch, and the nodes still tell its count, because a client of cd585b2e takes a count that falls and rises for a new purge.

The answer with the confirmations has kept the fields of the old roll. So a count works across an upgrade with no new revision, and the old `revoke` saves its revocation and then says that it cannot tell.

## Entries that never reached followers

Two records had shown followers that lacked saved entries, all of a build that was revoked and lifted. After a lift a follower asked for the pack again, and a pack has at most four variants of a routine, so it lacked some that had been saved since its first pack. Without a lift, a follower is sent a pack in place of the feed only if that pack left nothing out (`Edition.meets`). [A later run](reviews/final-revocation.md) of cd585b2e bore this out. The record in `faults/lib/cluster` checks the same rule. One run of it on three nodes, with 20,755 saves, 8 revocations and six kinds of fault, lacked no entry. It shared four busy cores, and 356 entries came late, the latest after 2.5 s.

## What it costs

- A revocation made in error needs a new deploy and a new seeding. So does one made with a leaked key.
- Without `--expect`, an exit status of 0 says nothing of any instance. With it, an extra instance can stand in for a frozen one, if the operator's number is out of date.
- Instances of 5a990681 are not counted, since that release's `KeyedCache` confirms and keeps the code.
- A retired, revoked build keeps one note on each node for good.
