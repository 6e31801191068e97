# The rules of replication

What [a leaderless store](leaderless-store.md) and [incarnations](incarnations.md) came to. [The manual](../protocol/README.md) has the formats.

## Commits

Changes gather while the previous commit is being synced, and go to disk as one atomic, synced batch.
An entry is written with or after its chunks, and together with its record. A position in a peer's
log is written with or after the entries before it. Retiring deletes the `D` range and the records of
the old epoch in one batch, and logs a record for the new epoch.

At every start a node verifies that no commit is missing: mark 0
must be there, with one other mark, and that must not be behind `last-commit`. Corruption, a missing
file or a missing commit sets the store aside. A last write that a power loss tore is dropped, since it
was never acknowledged.

A start reads tables for half a second to verify their checksums, and the node reads the rest while it serves. Every
other read checks its own blocks. Damage that is found later stops the node and leaves the file `store/suspect`, which
makes the next start read everything first.

## Runs, positions and bookmarks

Each node numbers its own log. A *run* is one start of a node, with a random id, and a *position* is
a run and a number. A node remembers where each of its runs ended, so it can tell how much of its
present log any position stands for, even after its disk went back in time.

The position that a follower holds is a *bookmark*: a list of positions, one for each member. Any
node finds its own place in it, so a follower that changes nodes is not sent the build again.

## Incarnations

Each start claims an *incarnation*: one more than the last count of starts in the high 32 bits, and random low bits. A peer makes it known
when it calls the member's name and that process answers, and nodes pass on the highest that they know of each member. A process
that hears of a higher one of its own member outbids it, and is in doubt. If it had been known itself, it first answers no peer for 3 s, so that they look the name up again.

A starting node counts a pull only if that peer knew its incarnation. So whatever the peer acknowledges afterwards carries it, and tells
a publisher to discard the earlier process's acknowledgement. Reads discard pulls from a replaced process in the same way.

## Pulling

A node pulls from every peer each 200 ms, and at once when a read is waiting. It asks only for what
it lacks, so entries that clients sent to all nodes cross between them as names alone. After 1 s of silence, or two round trips more than 0.7 s,
it sends the request again on a new connection and keeps whichever is answered first. It gives up after 10 s without a byte. On a thin link it asks for less at a time.

## Standings

| | Standing | Until |
| --- | --- | --- |
| 0 | Forming | All members, none with a cluster, have durably pledged to the id that the first member proposed; or a majority shows a cluster, which it joins as recovering |
| 1 | Recovering: the disk is empty, or a peer read further in its log than it goes | It is confirmed |
| 2 | In doubt: the folder is a copy, or another process has had the name since | It is confirmed |
| 3 | Catching up | It is confirmed; or it has pulled from a majority counting itself, and 1 s later from every peer that answers |
| 4 | Unconfirmed: it serves | It is confirmed |
| 5 | Ready: it is confirmed | Another process takes its name |

A node is confirmed by pulls from ready peers that number a majority of the members. It is also confirmed by two passes over all other members
that find the same processes, unless a majority is forming or recovering. A read is complete only on pulls from a ready majority.

A node answers peers in every standing. One that serves tries a read of its own twice a second, and after two failures says *cut off* on `/ready`.
It still hands out packs and acknowledges publishes.

## Packs and the feed

For each build and cohort in use a node keeps one chain of segments, compressed and sealed once: the pack, then
a batch of all newer entries each 100 ms while anyone follows. A chain lies in one file for each key, readers' keys
too, and the kernel sends it from there. The files have no names, so `df` counts them and `du` does not, and they end with the process.
A pack is built ahead of need when publishes pause (for 300 ms, or longer in a large build), and at a start for
up to four builds that were in use (on a new disk, the last in its log). `/ready` waits for those, 5 s at most.

A pack holds every routine's best variant, hottest routine first, and then the other choices.

| Reports on a routine | Variants in the pack |
| --- | --- |
| Nearly everyone installs the best | That one |
| No rejections | Up to three, of the cohort's own if it has any |
| Some rejections | Up to four |

A variant ranks by the share of the cohort's reports that installed it, halved if only other cohorts
published it. The last place goes to the newest variant without reports. Clients report to all nodes,
and old reports fade.
