# Uses that are lost with a disk

## The problem

A cut-off node alone knows of the instances that ask it. If its disk is then lost, the other members cannot tell that it was ever more than down. No record of those uses exists anywhere.

## Options

| Design | Result |
| --- | --- |
| Tell "down" from "cut off" by refused connections, or by a short absence | Not built. A firewall refuses too, and the case's node is away for only 5 s. |
| A node hands its uses over when it stops, and only a replacement without that counts | Built, and deleted. It lost uses in three ways: a later process that no peer heard of, a rollback, and a restart after a removal. |
| Every replacement and removal counts as a use of every build (chosen) | It needs no message. Orderly replacements pause expiry too. |

The first of those three has no other fix. The peers see the same whether a stopped node stays down, or runs again cut off.

## How it works

Each node keeps the time of the last *gap* on its own disk. It notes one when its stored members show a removal, when it recovers from an empty or doubtful disk, and when a peer calls it that does. Releases without gaps tell that too. The tools take the latest gap of any member. A member that takes the only note along causes a later gap.

The tools count a build's idle time from its last use or the last gap, whichever is later. A build that was last used before the gap takes none of the places of `--keep-last`, since any other may have been used later.

## What it costs

Where disks are replaced more often than the policy's time, nothing expires without `--ignore-lost-uses`.

Three cases demanded that an orderly departure drop idle builds at once, which contradicts `cluster/use-after-a-hand-over-is-lost`. `copying-counts-as-use` and `retire-drops-build-used-last` now demand the same choice with `--ignore-lost-uses`, and also check the default. Both fail on a build whose nodes count their copying as a use. `removed-member-takes-its-uses-along` now demands a gap for a running member too, and none for restarts.

## What is left

- A crash that keeps the disk leaves no gap. It can lose a use whose commit had not ended, and date a longer use up to 10 s early.
- An old disk that nobody recognizes leaves no gap, nor does a replacement while all nodes are of 5a990681.
