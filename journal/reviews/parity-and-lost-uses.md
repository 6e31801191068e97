# Parity, lost uses, and the tests that changed with them

By a model that wrote none of them. It covers 638a4195, ba49789d, 23f43162, 93d2d924 and ac0d2786. The last two changed no test.

## Old tests

These verdicts rest on reading.

| Test | Verdict |
| --- | --- |
| `cluster/copying-counts-as-use` | **Weaker, with a reason.** It replaced a killed node, and now one that stopped in order. It still fails if copying counts as a use. But it no longer demands that expiry goes on after a crash and a replacement. The product gave that up, and docs/retiring.md says so. |
| `RocksDiskTest.assertWholeOrSetAside` | **A little weaker.** It still demands all six keys or none. But an empty store had to come with a line in the log, and a whole one with none. Now it reads no log, so it would pass a store that is set aside silently. Another test checks that line for one kind of damage. |
| `SimElection`, `ElectionTest` | Stricter in one way, **narrower** in another. Each node has its own stamp, which reaches the others late. But only one test now writes stamps, though real nodes do. The others can no longer pass by a stamp's help, nor fail by its harm. |
| `disk/damage-waits-for-a-reader`, `disk/full-moment-ends-all-upkeep` | As strict. They change two bits that parity cannot mend, and demand the same exits in the same times. `disk/damage-in-place-is-found-late` has the single bit. |
| `RocksDiskTest`, two tests with a second changed byte | As strict, for the same reason. The log's new list only allows other threads. |
| The record's `damage` | As strict. It deletes the parity, and still demands that the store is set aside. So this fault never has a table mended under load. |
| `client/relay-keeps-a-damaged-segment` | Stricter. A late start counted as unspoilt, and is now repeated. The first start must meet the damage. If a late one uses the damage up, the case cannot run. |
| `SimFollower`, `ServingSchedule` | Stricter. A note or a revocation is an error where nobody revokes. |
| `BodyBudgetTest` | As strict. The same gains and verdicts go through the new method. Only `cluster/slow-publishers-displace-each-other` shows that a connection calls it. |
| `ExpiryTest`, `FakeNode` | As strict. The old tests pass a gap of 0. |

## What broke on real nodes

Each went wrong in two runs of two, and its control passed.

- `cluster/restart-after-a-removal-forgets-lost-uses`: a restart within 5 s of a failed member's removal leaves no gap.
- `cluster/rolled-back-node-takes-its-uses-along`: nor does the failure of a node that was rolled back to 5a990681.
- `disk/full-disk-gets-no-parity`: the manual promises mending, but a table that is written with under 512 MiB free has no parity.

## What held

The disks' faults were tried on a lone node, so that no peer could hide a loss.

- 31 random changes in the last 16 KiB of a table, on a stopped or running node, cost no entry.
- Nor did up to 60 KiB of noise in each of 11 to 16 tables, of a store from 5a990681. That was tried before a start, a `retire` and publishes, and with a kill between two mends.
- An unreadable page was mended, in a table's middle and at its end.
- One failed write of a manifest or of `CURRENT` still stops the node, as the manual says. No saved entry was lost.
- 17 starts on an empty, old or copied disk each noted a gap. A stop beside one hung peer left none.

Pages of a status and late revocations were only read. The one try at adding members again did not get that far: with one listed node still down, the emptied nodes waited, as the manual says.
