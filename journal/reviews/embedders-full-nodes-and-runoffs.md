# Embedders, full nodes and runoffs

A model wrote this, and ran the tests. It wrote none of the product's code.

**No record lost, changed or revived an entry, pin or revocation.** Reading found three bugs, and a trial found a fourth.

## Found

| Case | What went wrong at 74232d59 | At 1dff0e88 |
| --- | --- | --- |
| `client/embedders-code-comes-before-its-name` | A later build of a revoked release was served for good. | Right |
| `client/code-after-a-retire-lacks-its-traits` | `retire` dropped a build of a pinned release. | Right |
| `cluster/full-node-turns-followers-away-for-seconds` | Followers with no place had entries after 15 s. | Not run again |
| `client/code-in-a-new-cluster-lacks-its-name` | Not run | `revoke NAME` misses a build whose client has outlived its cluster. |

## Records

The rig is that of [the last record](releases-and-overload.md), with answers that break, and with members that vanish amid retires. All runs shared four cores, which were over 85% busy for most of the time. **So they say nothing of the 2 s**: many waits were longer, and the checker excused them.

| Seed | Commit | Nodes | s | Faults | With | Saved | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9001 | 74232d59 | 3 | 220 | all | An upgrade from 160ad050, rotations, herds of 100 | 21,920 | passed |
| 9002 | 74232d59 | 3 | 170 | all | A break in each 1.5 MB | 26,585 | failed, see 1 |
| 9003 | 74232d59 | 5 | 170 | kills, pauses, cuts, disks | An upgrade, the start of a rotation | 10,761 | passed |
| 9011 | 0cd982f9 | 3 | 200 | vanishing members | 12 retires in doubt | 29,693 | failed, see 2 |
| 9012 | 0cd982f9 | 5 | 200 | the same | 73 in doubt | 27,207 | failed, see 2 |
| 9013 | 0cd982f9 | 3 | 200 | the same | 46 in doubt, one node of 160ad050 | 24,010 | failed, see 2 and 3 |
| 9004 | 75f67b0e | 3 | 150 | all | An upgrade, a rotation, herds of 200 | 14,774 | passed |
| 9005 | 1dff0e88 | 3 | 130 | kills, pauses, cuts, damaged packs | A break in each 2.5 MB | 18,949 | failed, see 3 |
| 9006 | 1dff0e88 | 3 | 80 | kills, cuts | The same breaks, one node of 160ad050 | 29,982 | passed |

1. A follower on a thin link began a pack of over 16 MB under 6 s before the run ended, and lacked entries. The rule now gives such a follower 30 s, and the record then passes.
2. Pins failed during an open retire of their build, as the manual says that they may. The rule now allows that, and 9011 and 9012 then pass.
3. Three pins with a timeout of 2 s failed beside a majority, on cores that were wholly busy. That was not traced. Twelve pins by the command passed, of which nine came just after a fault. The three beside a paused node took 8 to 9 s.

The nodes do not tell of a runoff, so it is not known how many of the retires in doubt had one. A save beside one waited 19 s at most. In 9002 and 9004 the idle nodes were looked into, and had leaked no permit or room.

Of 201 starts beside plain `java`, five were over 200 ms later, and the worst 319 ms. The medians were 40 to 71 ms, but for one group of two. Those were on the same busy cores. All 1,800 starts of the herds got a pack, and no whole one lacked a routine. The slowest took 41 s.

## Other trials

- **Claims through the embedding API.** 460 random runtimes on `Sharing` ran beside nodes that were killed and paused, some with lasting claims or hundreds of claims to an entry. Each judged by its own world: 21,456 installs of cached code, 9,072 changes, 1,418 saves and 35 revocations. None installed on a false claim, kept broken or revoked code, or got back what it had lost for good. After a save, each routine with code had an entry, but 24 saves could not be checked.
- **A rotation,** at 75f67b0e, with fleet, service and reader keys that were old, new or both: all saved, started and followed before and after each restart.
- **A spent budget.** Three of seven nodes were paused 25 times, and the last of 40 followers had each entry within 1.73 s.
- **The door** answered 512 of 512 requests that were cut in two, or padded to about 1,024 bytes.

## Not checked

- The 2 s and the 200 ms on cores with room, and herds of 800.
- The times of `KeyedCache.get` and `close`, `Sharing` short of heap or stack, and that the highest grade goes in.
- Most of the table of a node's limits, `--accept-loss`, clones, proxies and DNS.
- Expiry, of which only one run dropped a build.
- More than 1,000 followers at a node, and so the spread heartbeats.
- 0.6, the small runtime, seeding, savings and the chart.

## Leads, by reading

- `Budget.withoutResting` can leave a race with only a silent node, although the others' rests end long before its deadline.
- A change of members within 15 s of a vote clears every node's vouching, so no runoff opens until the missing member is back or removed.
- With one node of 160ad050 among three, no runoff opens if the missing member is a new one. The manual says only that a majority must be ready.
- A pin waits for a whole view of its build at each node that takes it. So it may fail while one of a bare majority is copying a burst of that build.
- A list of variants to leave out also goes to the hedged nodes, which at 160ad050 cannot read it.
