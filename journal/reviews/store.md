# Review of the store's checks, packs and peers' addresses

By a model that wrote none of the node's code. It read 1b745dc0, 0e9e31c3 and the later `BackgroundFailure`, and ran real nodes.

## What was tried

| Attempt | Result |
| --- | --- |
| One node under large publishes and retires. Several times a second, any file but a table or the commit mark is deleted, cut, rotated or replaced by a copy. Then a save, `kill -9` and a start. | Six rounds, 66 faults: every fourth entry and the last were fetched, and none was lost |
| The same with the commit mark | [One bug](../bugs/cut-log-without-its-mark-passes.md), which ad5bf258 has too |
| Such faults on all of 3 and 5 nodes under load, and then a power cut; tables deleted on a minority | Nothing lost; see [the independent check](record-of-0cb3b017.md#the-check-with-services-keys) |
| Packs from minorities, from unconfirmed nodes and after retires, in the same runs | None was retired or stale without saying so |
| 3,000 boots of 3,000 cohorts at once, on one node | It lived, at 467 MB. In 63 s, 113 connections were closed with no answer; the machine had a load of 130. |

The race of addresses was only read. So was the store's second opening without RocksDB's paranoid checks, which the check's failing disks then ran.

## Changed fault tests

"Fails" and "passes" are on ad5bf258. The others were only read.

| Test | Verdict |
| --- | --- |
| `manifest-cut-under-load-acknowledges-saves`, `manifest-cut-during-a-retire-goes-unseen` | As strict. Both fail. |
| `deleted-tables-exceed-the-open-ones`, `deleted-tables-were-never-opened` | As strict on lost entries. The first fails. The second's guard now gives nodes 60 s to notice, not 3; the check's `lost_tables` holds them to 3 s. |
| `hung-table-stops-upkeep-unseen` | The same fault where it can still happen. Looser in time: a node may take 120 s to exit, not 80. |
| `old-disk-pack-lacks-saved-entry` | Weaker by design, as it takes "partial" for an entry that no running node has. Stricter before and after. It fails. |
| `cut-off-node-serves-retired-pack` | As strict: a refusal brings no entry. It passes, as it should. |
| `side-feed-never-backs-off`, `save-passes-for-value-on-one-node`, `save-passes-when-the-pack-comes-late`, `seed-passes-with-code-on-one-node` | The same assertions, with an unconfirmed pair for a lone survivor. The last is stricter. None was run on the commit that had its bug. |
| `ready-node-refuses-all-polls` | Only its guard changed. |
| `many-followed-builds-kill-a-node` | It fails, with a full heap. It no longer checks the 2 s beside such a fleet; `lib/many-builds` does, outside CI. |
| `check.py`, `SimFollower` | Stricter |
| `PresenceTest`, `InventoryTest`, `RocksDiskTest` | Each old test has a successor, by their names. |
