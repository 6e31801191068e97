# Review of stored packs and the pacing of publishes

By a model that wrote none of either. It ran real nodes on three cores of a machine with a load of up to 240, so it judged no lateness. It wrote the fixes below, which have had no second reader.

## Promises that were tried

| Promise | Attempt | Result |
| --- | --- | --- |
| A pack has every saved entry, and none of a revoked build or a retired epoch | One of three nodes restarts with an old `packs/`, a peer's `packs/`, a snapshot, an old store under newer packs, nothing but packs, and a zeroed page in each pack. A real client then boots there. | Held |
| Nodes can go back to cd585b2e and return | One by one, with saves between, and a retire while they ran cd585b2e | Held |
| Nothing saved is lost, and no answer is wrong | The record of three nodes under load, with six faults: 25,926 saves and 427,519 entries read back | Held. Only deadlines were missed. |
| The same, after the fixes | The record with slow and full disks, a snapshot and a power cut: 11,658 saves and 132,839 entries read back | Only deadlines were missed. The script called the run idle, as the small runtime had installed nothing. |
| After `reseed`, later starts take the new code | A node is down while the build is seeded again | **Broken** |
| The fastest majority sets the pace | One node's feed hardly moves, or its syncs take 0.6 s | **Broken** |
| `cluster` prints `ready` once its nodes serve | A server takes the port just after the check | **Broken** |

## What was mended

- **Old code first.** New variants followed the stored pack, and an instance keeps the first. Such a pack is now made anew. `StoredPacksTest` fails without that.
- **One slow node held all at 2 MiB/s.** In `PacingTest`, 80 MB took 35 s, and a seeder that exits waits for 20. A node now stops telling its peers once 10 s of a low pace have not helped it, and the test takes under 20 s. On real nodes with one slow disk, 60 MB took 15 s before and 9 s after, in one run each. To heed only a majority was not built: one busy node with all of a build's followers must slow the others.
- **Held publishes made a build look quiet,** so its pack was built again in each pause. No channel now builds a pack unasked while publishes are held back. The table has one run each of the journal's `lab herd company`, with no node killed.
- **Publishes on thin links were refused after 13 s on the wire,** and sent again whole. CI found that: `slow-publishers-displace-each-other` saved 11 of its control's 20. A publish that took 2 s to arrive now waits for nothing, but counts against the pace. The case then passed twice.
- **`cluster`** now waits until each of its own nodes says that it listens. That was tried by hand before and after, and has no test.

| | Before | After |
| --- | --- | --- |
| Packs built, for 50 builds on three nodes | 815 | 153 |
| CPU time of the threads that build packs (s) | 15.8 | 3.9 |
| CPU time of all nodes (s) | 89 | 79 |
| Publishes that were refused as busy | 4,273 of 11,888 | 4,195 of 13,197 |

## What is left

- A third of the publishes in that overload are refused after they were read, and are sent again. The threads that read requests took 15 of the 79 s, polls included, which bounds what a cure could gain there.
- The save of a quiet build took 10 s in the median in both runs. Once a publisher has over 16 KiB waiting, it queues with the seeders.
- Seeders that exit together share the pace, and give up after 20 s, or 3 s after a signal. That was only read.

## Changed tests

`BadRequestTest` still needs a refusal within 12 unread answers, and now also checks its reason. `RetentionTest` only waits for the node's start, and asserts the same. Both are as strict as before.

## Not run

Five nodes, thousands of packs, a disk that fills with packs, and a change of keys on real nodes. The code for those was read, and the simulation has tests of the last two.
