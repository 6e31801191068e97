# Suspected losses, and what became of them

Models listed these at 5a990681, mostly by reading. Another model gave the verdicts. A name with a slash is a case that CI enforces. The other verdicts rest on reading, unless they name a test.

## Real, and fixed

| Suspicion | Shown by |
| --- | --- |
| An old commit mark beats its twin | `disk/stale-commit-mark-beats-its-twin` |
| A cut log passes without its marks | `disk/cut-log-without-mark-and-twin-passes` |
| Damage is found late, and costs a whole store | `disk/damage-waits-for-a-reader`, `disk/damage-in-place-is-found-late` |
| A failed flush goes unheard | `disk/failed-flush-goes-unheard`. A failed manifest raises the same count, and was not tried. |
| A node exits after lost tables, and so closes them | [A unit test](bugs/node-exits-after-lost-tables.md) |
| Expiry takes a twin of the newest release | `cluster/expiry-takes-a-twin-of-the-newest-release` |
| Expiry takes the later release after a rollback | `cluster/expiry-takes-the-later-release-after-a-rollback` |
| A clock that is ahead makes an old build the newest | `cluster/clock-ahead-expires-the-newest-named-release` |
| An AOT cache goes with another build | `aot/retire-takes-the-aot-cache-of-a-kept-build` |
| A last use is lost with its node | `cluster/last-use-is-lost`. [Three narrow ways](lost-uses.md#what-is-left) are left. |
| A peer of another generation counts as told of a use | No test. `Gossip` now counts only a reply from its own generation. |

## Real, and not fixed

| Suspicion | Why it stays |
| --- | --- |
| Nodes whose tables were deleted restart together | A majority has then lost its data. A node could copy its open tables back to their names, which was not tried. |
| Old disks on a majority, a clone, a disk that fakes its syncs, or a majority of an earlier list | No message tells these from a healthy cluster. |
| After `--accept-loss`, a running seeder counts lost code as saved | The operator has accepted that loss. The steps say to restart the seeder. |
| With all nodes rolled back to ad5bf258, `retire` lists a revoked build | Those nodes know no revocations, and so report none. It was run once. |
| A node that has nothing of a build notes no use of it | Anybody with a key could fill its memory with fingerprints. The instance gets nothing from that node, and counts as soon as it asks another. |

## No loss

| Suspicion | Verdict |
| --- | --- |
| EIO on a pack's file left a node running | A pack is a copy of what the store has. If a download fails and a second read of the file succeeds, only that connection ends. If the second read fails too, the node exits (`disk/unreadable-pack-stays-ready`). A failure while a pack is written or copied is logged, and the node goes on. |
| The census misses a slow reader, so `expire` takes its build | Each request also counts as a use, so the policy's time would have to be shorter than one download. |
| Thousands of holds exhaust a node's heap | It may, since each that ends writes the whole list of failed votes into the open commit. That needs a key that may publish, and stops a node without costing an entry. It was not run. |
| Small entries take more tables than a start allows | The start names the `ulimit -n` that it needs, and leaves the store alone. It was not run. |
