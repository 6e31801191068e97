# Review: the ends of instances, and gaps in the uses

A model that wrote none of this code wrote this, on a very busy machine. It covers the changes to `node/`, `protocol/` and `deploy/` from 5f382f87 to 39fce092.

## Finds

| Case | Origin |
| --- | --- |
| `cluster/replaced-nodes-forget-retired-releases` | The fix in e0fcca1e is incomplete. |
| `cluster/revoke-by-name-misses-a-silent-or-refilled-twin` | So is that in 9d7d92b1. |
| `agent/revoke-misses-a-draining-instance` | 5f382f87 has it too. |
| `client/stalled-node-ends-a-silent-instance` | 5f382f87 has it too. Its control once went wrong in the same way, probably through a busy node. It now runs for 8 s before it is frozen. |
| `client/brief-instance-behind-a-proxy-fails-revoke` | It passes on 5f382f87. |

## Changed tests

These were read. Only the record was run.

| Test | Verdict |
| --- | --- |
| `cluster/copying-counts-as-use`, `cluster/retire-drops-build-used-last`, `cluster/removed-member-takes-its-uses-along`, `PipelineTest` | Weaker in one point, as the manual now is: expiry need not go on after an orderly replacement or removal. They are stricter against a loss, and still catch a copy that counts as a use. |
| The record's checker | Stricter on fetches of revoked builds. It now excuses a publish that is refused around a purge. After a purge that failed, it excuses all later refusals for that build, which is wider than needed. |
| `disk/deleted-tables-were-never-opened` | Stricter: 3 s in place of 60, and a miss counts as wrong. |
| `keys/rolling-upgrade-under-load` | As strict, with a steady load in place of bursts. |
| `client/warm-keyed-cache-counts-as-cold`, `seeding/fleet-stays-cold-without-a-seeding-step`, `seeding/starter-that-forks-passes-await`, `MusterTest`, `RocksDiskTest`, `ElectionTest`, `BuildNotesTest` | Stricter: they only gained checks. |
| `PeerLinkTest`, `DecoderFuzzTest`, `cluster/many-followed-builds-kill-a-node` | As strict: an order of events, a field and a comment changed. |

## What held

- `revoke` passed after stock JVMs had been terminated or killed, also after a rolling restart or a pause of nodes, and after 20 brief JVMs. Behind a proxy it passed after exits, SIGTERM and `--auto-seed`.
- It counted an instance with a full heap, and passed for one that had recovered and exited.
- No gap came from an upgrade from 5a990681, kills during a start, kills of all nodes, or added members. A removal left a gap on each member, also on one that was paused.
- A survivor that had missed an addition and a removal recovered with `--accept-loss`, and kept its entries.
- A record of three nodes under kills, pauses, a partition, wipes and damage had 27,350 saves and 110,279 fetches, with no loss and no wrong answer. Many answers were late, which says little on three cores of such a machine.

## Leads

- After that recovery, `members add` of the removed node on its old disk gave up at a timeout of 20 s. Its roster probably has the same generation and other seats. This was seen once.
- There, a running seeder rightly did not call its lost code saved. But it said that the nodes were catching up, though they were ready.
- From reading: an instance of any retired build of the same owner fails each `revoke` by name, and the advice is to revoke that build too. With the fleet key, it may be another service's.
- From reading: `--ended` goes by an instance's own address. Behind a local proxy or on Docker's bridge, many hosts share that.
- From reading: a silent instance of 5a990681 does not count as a user of an AOT cache. A restarted node forgets that a seeder gave up.
- Only read: Helm, parity, damaged packs, the dates of purges, a lift across a retire, readiness on a full disk, regrowth, and the changes to elections.
