# Incarnations, old disks and slow links

This revises [the leaderless store](leaderless-store.md). Counts of schedules are exact. Times are from a shared 32-core
AMD EPYC machine at a load of 35 to 90, one run each.

## The problem

Release 0.1.0 broke its promises in four ways. The figures are from its nodes and clients under the steps that
`fleetwarm lab faults` has since gained, on three nodes.

| Fault | Release 0.1.0 | Now |
| --- | --- | --- |
| A publish lies in a paused node's socket across a `retire` | It is stored in the new epoch | It names its epoch, and is refused |
| `twin`: two processes under one name | 4 wrong "absent" answers, and a feed 9.9 s late | None |
| `ambush_old`: a backup is written into the same files | 37 wrong "absent" answers | None |
| `slow_all`: round trips of 800 ms | No fetch answered for 20 s | Fetches took 2.8 s at most, and the feed 2.3 s |

A fifth needs a stopped clock: a wiped node waited 2.5 s at its start, and trusted publishers to give up within 2 s.

## Who may still be counted

| Option | Outcome |
| --- | --- |
| Keep the wait, and add leases against twins | Both trust clocks. Not built. |
| The publisher asks its majority a second time whether they still run | It doubles every publish, and a replaced twin says yes. Not built. |
| Each acknowledgement carries the latest incarnation of every member | Chosen. It costs 5 bytes a member. |

The third is the idea of Michael and others in "Recovering Shared Objects Without Stable Storage", which we know from a
summary and did not open. A starting node has its new incarnation recorded by the peers that it pulls from. Any majority that counts its old
acknowledgement includes one of them. That peer either stored the entry before the pull, or tells the publisher of the new
incarnation. The wait at start is gone, and a publish attempt has no clock.

Numbers alone do not settle twins: each outbids the other for ever. Making the loser exit only hands the duel to its supervisor. So a peer
records an incarnation only when it *calls* the member's name and that process answers. The name decides, as the operator meant it to. The price is that a
node which nobody can call never becomes ready. The test of key rotation found that at once, as it leaves one node
callable only with the second key. Peers now try each key.

## Old disks

Three nodes; an entry is on A and B. The power fails, B stays dead, and A comes back on last night's snapshot. A and C then see exactly what they would have
seen had the entry never been published. They cannot both serve and be sure.

| Option | Outcome |
| --- | --- |
| Find copies by inodes or times | `rsync` and snapshots defeat it. The inode check stays, since it only ever makes a node more careful. |
| Every start needs a majority of the others | Safe, but a power cut that kills one node of three stops the cache. |
| Serve, but vouch for nothing until confirmed | Chosen |

If any minority may be old, a node is sure only after hearing a majority that is itself sure, or everyone. So after a power cut with a member missing,
"absent" stays unavailable until that member is back or replaced. Instances do not care: for them "not ready" and "absent" both mean compile.
Such a majority still acknowledges publishes. Forbidding that would close the last hole, a running node's clone behind a partition,
but would leave new builds unseeded after every such power cut.

## Slow links

No timeout suits both a dead connection and a slow one. A timeout that doubles, as TCP's does, is longest just when a partition heals, and was not built. A call is now sent again
each second without giving up the earlier tries, and a read waits as long as a majority keeps answering. `/ready` is the result of a read that the node tries itself.

Pipelining the pulls would save a read up to one round, but they share a cursor. It was not built.

We did not reproduce the report that a minority on links of 20 kB/s made the feed 6 s late. Under `slow_minority` on five nodes the slowest delivery took 1.0 and 1.1 s with
the release, and 1.0, 1.2 and 1.7 s now. A follower that is on a thin node loses up to a poll and a segment's timeout before it moves.
With two of five nodes thin towards the followers alone, and a steady 25 to 40 kB/s of small entries, the release's slowest delivery took 3.0 to 3.2 s, and ours 1.4 to 1.8 s.
With entries of 100 kB both took 1.2 to 2.4 s, since a follower can move to the other thin node and lose a second timeout there. These are three runs of six followers for each size.

## Which rules earn their keep

Each rule was taken out in turn, and 10,000 schedules run.

| Without this rule | Schedules that break a promise |
| --- | --- |
| Count a pull only if the peer knew this incarnation | 690 |
| Send a silent call again | 237, all late |
| A node that was outbid does not serve unconfirmed | 120 |
| "Everyone" takes two passes that meet the same processes | 2 |
| Discard pulls from a replaced process | 0 |
| Check again, after the fsync, that the node has not been replaced | 0 |
| Compare the disk with how far peers have read | 0 |

The argument for safety needs the first two of those zeros, in races that the schedules do not hit. The last now only keeps a disk that is known to be old from serving unconfirmed.

## Wrong guesses

- **"A later incarnation proves that data was lost."** A twin that never served also leaves one behind. In 3 of 10,000 schedules that made a majority
  look lost, and the cluster waited for `--accept-loss`. A peer's sighting of an unknown run did the same in 1 of 30,000. Both now only put the node in doubt, and
  nodes no longer tell each other their past runs.
- **"Stay with a connection that works."** After a twin has been replaced, it still answers, with "not ready". A publisher now drops such a connection, and a replaced node
  falls silent for 3 s, so that both look the name up again.
- The `pause_retire` step passed on the release five times out of five. `RetentionTest` replays a recorded publish instead, which needs no luck.
