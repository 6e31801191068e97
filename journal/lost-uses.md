# Uses that are lost with a disk

## The problem

A cut-off node alone knows of the instances that ask it. If its disk is then lost, the other members cannot tell that it was ever more than down. No record of those uses exists anywhere.

## Options

| Design | Result |
| --- | --- |
| Tell "down" from "cut off" by refused connections, or by a short absence | Not built. A firewall refuses too, and the case's node is away for only 5 s. |
| Every replacement counts as a use of every build | Not built. Nothing would expire where disks are replaced as a routine. |
| Only a replacement without a hand-over counts (chosen) | Routine stops and removals cost nothing. A failure pauses expiry. |

## How it works

Each process tells its peers that a *shift* in its seat has begun. When it stops or is removed, it waits until the peers in touch have its uses, and then says that the shift is over.

A node on an empty or doubtful disk looks at its seat's last shift once it is confirmed. The remaining members do so for a removed one. If that shift is not known to be over, they note a *gap* at the present time.

The tools count a build's idle time from its last use or the last gap, whichever is later. A build that was last used before the gap takes none of the places of `--keep-last`, since any other may have been used later.

## What is left

- A node that stopped in order, and whose next process never reached a peer, leaves no gap when it is replaced. That process served nobody, but it may have been asked. `faults/cluster/use-after-a-hand-over-is-lost` shows it.
- A crash that keeps the disk leaves no gap. On a cut-off node it can lose a first use of the last second, or the last 10 s of a longer one.
- An old disk that nobody recognizes leaves no gap.
