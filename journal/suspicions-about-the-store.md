# Suspected losses, and what became of them

Models listed these at 5a990681, mostly by reading. Another model gave the verdicts. A name with a slash is a case, which CI enforces unless it is called open. The other verdicts rest on reading, unless they name a test.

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
| A last use is lost with its node | `cluster/last-use-is-lost`. [Narrow ways](lost-uses.md#what-is-left) are left. |
| A peer of another generation counts as told of a use | No test. `Gossip` now counts only a reply from its own generation. |
| A crash loses the use of its last second | `cluster/crash-forgets-a-first-use` |
| `Regrowth` adds a removed name | `cluster/regrowth-adds-a-removed-name` |
| The metrics see only 2 MiB of a status | `cluster/metrics-miss-builds-with-many-notes` |
| A pack with a changed bit is served on | `disk/damaged-pack-is-served-for-good` |
| Empty chunks exhaust the heap | `cluster/empty-chunks-stop-a-node` |
| Thousands of holds exhaust the heap | [A script and a unit test](bugs/many-holds-stop-a-node.md) |
| A step of the clock ages a purge | `client/corrected-clock-lets-purged-code-back` |
| Parity is not synced | No test, as the rig's power cuts only cut logs. It is synced now. |
| A use that was handed to a peer without the build is only in memory | No test. The node that saw the use keeps it, or leaves a gap. |
| Unread statuses or censuses stop a node | Not run. They share the budget of `cluster/unread-metrics-stop-a-node`. |
| Large notes pass the quotas, or a long name overflows a stack | `keys/one-services-notes-stop-every-node`, `keys/one-services-name-stops-every-expiry` |
| An open vote refuses a revocation | `cluster/open-retire-blocks-a-revoke` |
| A change counts members that cannot call each other | `cluster/member-that-nobody-can-call-stops-the-cache`, `cluster/members-counts-unready-nodes` |
| A herd or slow publishers displace each other | `cluster/herd-displaces-its-own-connections`, `cluster/slow-publishers-displace-each-other` |
| The chart's Jobs and a removed member's metrics | `cluster/quick-regrowth-adds-no-members`, `cluster/charts-jobs-never-start-under-a-quota`, `cluster/templated-chart-gives-a-new-service-no-key`, `cluster/removed-member-stays-in-the-metrics` |
| The loop of evictions names five pods | No test. It now reads the count. |

## Real, and not fixed

| Suspicion | Why it stays |
| --- | --- |
| Nodes whose tables were deleted restart together | A majority has then lost its data. A node could copy its open tables back to their names, which was not tried. |
| Old disks on a majority, a clone, a disk that fakes its syncs, or a majority of an earlier list | No message tells these from a healthy cluster. |
| After `--accept-loss`, a running seeder counts lost code as saved | The operator has accepted that loss. The steps say to restart the seeder. |
| With all nodes rolled back to ad5bf258, `retire` lists a revoked build | Those nodes know no revocations, and so report none. It was run once. |
| A node that has nothing of a build notes no use of it | Anybody with a key could fill its memory with fingerprints. The instance gets nothing from that node, and counts as soon as it asks another. |
| A client of 5a990681 that never had a pack publishes after a purge | It showed. `client/unanswered-old-client-publishes-after-a-purge` is open. |
| `helm install --wait` passes with no node | It showed. `cluster/helm-wait-passes-with-no-node` is open. |

## No loss

| Suspicion | Verdict |
| --- | --- |
| EIO on a pack's file left a node running | A pack is a copy of what the store has. If a download fails and a second read of the file succeeds, only that connection ends. If the second read fails too, the node exits (`disk/unreadable-pack-stays-ready`). A failure while a pack is written or copied is logged, and the node goes on. |
| The census misses a slow reader, so `expire` takes its build | Each request also counts as a use, so the policy's time would have to be shorter than one download. |
| `passOver` drops the name that a lift needs | It held in one run of `cluster/half-counted-retire-blocks-a-revoke` with both voters replaced in turn after the nodes had met. To lose both sooner is to lose a majority. |
| A program that takes each freed inode stops a retiring node | It showed: all three nodes exited, as they must after a failed write. They started once inodes were free, and still had the saved entry. |
| Callers of `/metrics` who hang up hold up fetches | It held: beside 4,000 of them, one fetch took 0.7 s. |
| A cluster that never formed cannot shrink | It showed: `members remove --if-member` fails. It must, since the silent nodes could hold a cluster. docs/kubernetes.md has the way out. |
| A removal outlives a short Helm `--timeout` | True, as `cluster/failed-removal-outlives-the-next-helm-command` shows on its way. It makes the change that was asked for, and the pods stay. |
| Inherited profiles see only 2 MiB of a status | True. The builds that changed last come first, and a miss only makes a seeder profile anew. |
| The build that was named last expires if it is empty | True. It has no code to lose. |
| `Inventory.findFlaw` spins after a failed sync of the folder | A [reviewer's trial](reviews/record-of-647a75df.md) of that fault gave exit 1, and lost nothing. |
| A vote finds another service's hold by its attempt | It needs that attempt's random id, which only sealed messages carry. |

## Not reached

None of these would lose data, answer wrongly or stop a node.

- A replayed hold stops a build's saves for 5 s.
- `members add` once gave up under load. A saved proposal blocks other changes, and two blank nodes of four may stall.
- 113 of 3,000 boots of as many cohorts once got no answer.
- Slow publishers may hold up pulls.
- A second `kubectl apply` of an annotated bare pod with its own `LD_PRELOAD` is refused.
- A relay may go on probing a removed member, and a stopping node logs Netty's stack traces.
| Small entries take more tables than a start allows | The start names the `ulimit -n` that it needs, and leaves the store alone. It was not run. |
