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

## Snapshots

A snapshot that is put back in place keeps its inodes, and a node that was cut off has written nothing that a peer saw. So nobody recognized it.

| Design | Result |
| --- | --- |
| Store uses on a majority | Not built. A cut-off node has no majority, and its uses are the ones that get lost. |
| Every start is a gap | Not built. It leaves no hole, but each upgrade and each drained host would pause expiry for the policy's whole time. |
| A start after an unclean stop is a gap, and so is a run that a peer has read and the disk lacks (chosen) | A snapshot of a running node is an unclean stop. One of a stopped node lacks the run that followed. |

Incarnations alone would miss some of the second kind. The lost run and the new one have the same count of starts, so a peer that calls first may take the new one and forget the other.

A crash now pauses expiry too. `crash-forgets-a-first-use` demanded that an idle build be dropped after one, which no design can grant beside `snapshot-loses-a-last-use`: the nodes see the same in both. It now makes the same demand with `--ignore-lost-uses`. `unready-nodes-miss-a-use` stops its node cleanly.

## What is left

- A node is stopped cleanly, runs again without reaching any peer, and is set back to that stop. No disk or peer tells that from a node that was down, so [a mark in the machine's memory](bugs/snapshot-hides-a-run-that-no-peer-saw.md) now does. [A reboot still hides the run](bugs/snapshot-and-reboot-hide-a-run.md), since [to doubt every rebooted machine](bugs/reboot-pauses-expiry.md) stopped expiry.
- A snapshot of a node that has gone back to cd585b2e leaves no gap. The first upgrade from that release [leaves one](bugs/use-of-a-build-that-the-node-lacks-is-lost.md).
