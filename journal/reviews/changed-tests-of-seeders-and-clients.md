# Changed tests and three fixes, after 196bc641

A model that wrote none of them read these. It ran the first three cases once, and they passed. [The client's cases](following-as-a-machine.md), [those of `await`](a-record-for-each-build.md#changed-fault-tests) and [the hand-over's](early-starts-and-deep-hand-overs.md) have their own reviews.

## Tests

| Test | As strict? | On a crowded machine |
| --- | --- | --- |
| `vote-outlives-a-rollback` | In effect. The old release now saves and pins. The entry is fetched by its routine and no longer compared with what was sent, but its hashes are checked, and that routine has no other. | The new step has 30 s for one small publish. |
| `rolling-upgrade-from-5a990681` | No, as less is promised. Entries and the pin must survive, and refusals must name the cause. The load, the warm starts and the old reader's key are left to `rolling-upgrade-under-load`, which starts from 0.6. | It waits for events. |
| `revoke-passes-while-an-old-keyed-cache-keeps-the-code` | Yes. Its control is stricter, since `revoke` must now pass, and each revocation must be saved. | The control has 80 s to find the restarted node. The limit of 10 s can only give an accepted result. |
| `RocksDiskTest` | Yes for a disk that is short of room. For a roomy one, only constants are compared, and nothing measures a burst. | Steadier: at most 161 of 256 MiB, by its author's runs. |
| `javac` with C1 alone | Yes. The class files are the same, and no tested JVM gets the flag. | No change |
| `agent-brings-jdk-classes-and-names`' list | Stricter: it allows one class less. | No change |
| Imports of `fleetwarm.client.admin`, a path in a title, the words of an `OPEN.md` | Yes. No check changed. | No change |

Six unchanged cases that use a release before 0.6 passed too. Two of them now show less, since today's clients refuse any answer of such a node: `lone-node-is-believed-without-its-header` and `revoke-passes-beside-an-old-node`.

## Fixes

- **a12f276a** only adds to what `expire` keeps. Builds with neither a stamp nor a date of their first code tie, so a rollback among those can still cost the newest.
- **b6cb0b98** has no mistake that we found. A name that is shortened twice stays the same.
- **b5dcdc3a** looks for links only if the store is large at a whole look. So a store that has just grown large misses an older link until the next one. While any table has a link, each commit looks at every table, and the node does not say so.
