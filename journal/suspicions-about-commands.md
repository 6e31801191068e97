# Suspected false successes of commands

Model testers listed these for 5a990681, mostly by reading. A model gave the verdicts. A name with a slash is a case in `faults/`.

## Run for this list

| Suspicion | Verdict |
| --- | --- |
| `revoke` misses an instance that is cut off or frozen | It showed after two minutes of silence. Fixed: `client/revoke-forgets-a-silent-instance`. So is one whose connection was closed: `client/revoke-takes-a-closed-connection-for-an-end`. Open: `client/revoke-forgets-a-silent-instance-at-a-restart`. |
| `revoke` misses an instance whose heap is full, or often was | It held in four runs: after 12 and 45 s with a full heap, and after three and six such times. The instance still had its connection, or was back. |
| A recovery undoes a `revoke` that has passed | It held: `cluster/recovery-loses-a-revocation`. |
| Outboxes of 5a990681 follow a purge | Fixed: `client/old-outbox-follows-a-purge`. |
| An embedder's spool follows a purge | Fixed: `client/spooled-publishes-follow-a-purge`. |
| A retire or an expiry drops a failed cohort's note, so `await` passes | Fixed: `seeding/retire-drops-a-failed-cohorts-note`. |
| Seeders that give up spread to running instances | Fixed: `seeding/seeders-that-give-up-spread`. |
| A failed start ends the round | Fixed: `seeding/failed-start-ends-the-round`. |
| `await` passes for a starter that forks and has hot code | Fixed, once the child has done more work: `seeding/starter-that-forks-passes-await`. |
| `await` misses a cut list of runs | [Fixed](bugs/full-list-of-runs-hides-a-failed-cohort.md), with a unit test only. |
| SIGQUIT does not end `prepare` | Fixed: `aot/prepare-ignores-sigquit`. |
| A `KeyedCache` counts as warm after a purge | [Fixed](bugs/purged-keyed-cache-counts-as-warm.md). |
| `revoke` of an AOT cache misses instances of 5a990681 | Fixed: `aot/revoke-misses-an-old-instance-with-an-aot-cache`. |
| `keygen` ignores `--key-file` | Fixed: `keys/keygen-ignores-its-key-file`. |
| `vouch` misses a cohort whose seeder reads its pack anew | It held in one run, with six cohorts that were frozen across a lift and the vouch. |
| `expire` drops nothing for names such as `pay-1.4.0-a1b2c3d` | It showed, and is what docs/retiring.md defines: each such release is its own service. A line for `pay` fails the command. With only `*` it exits with 0, until a node is full. Not changed, since a wider rule would delete builds that are kept today. |

## Already an enforced case

| Suspicion | Case |
| --- | --- |
| `await` passes for a revoked build, or forgets a cohort | `seeding/await-passes-for-a-revoked-build`, `seeding/await-forgets-a-failed-cohort` |
| `await` passes after an accepted loss | `seeding/await-passes-after-accepted-loss`. A loss of under 2% of the entries can still escape the sample, by reading. |
| `revoke` passes without a node's count, or for a dead gate | `cluster/revoke-passes-when-it-loses-the-nodes`, `agent/dead-gate-keeps-revoked-code` |
| `revoke` misses a slow reader | `client/revoke-is-not-heard-during-a-download`. `status` and `expire` still use the census, which was not tried. |
| A purge passes after a lift, or leaves the code running | `cluster/purge-passes-and-purges-nothing`, `cluster/purge-leaves-bad-code-running`, `agent/full-heap-keeps-purged-code` |
| Entries arrive after a purge | `cluster/chosen-seeder-publishes-after-a-purge`, `client/save-brings-purged-code-back`. No relay was tried. |
| The small runtime's `--while` command outlives SIGKILL | `seeding/killed-guests-seeder-leaves-its-command` |
| A failed pin outbids a later unpin | `cluster/failed-pin-outbids-a-later-unpin` |
| `prepare` passes for a crashed service, or keeps a revoked file | `aot/prepare-passes-for-a-crashed-service`, `aot/revoked-aot-cache-stays-in-use` |
| A clock that is ahead misleads `expire` | `cluster/clock-ahead-expires-the-newest-named-release` |

## Judged by reading only

| Suspicion | Verdict |
| --- | --- |
| `revoke` counts an instance twice | No longer: rolls go by ids. |
| A held gate misses a revocation and its purge | No longer: `ClientTransport` owes the drop until it is made. |
| Entries that wait in line are filed after the drop is reported | No longer: `dropRevokedCode` reports only once the line is empty. |
| `members remove --if-member` passes while an interrupted `add` is open | No longer: it closes the generation before it ends. |
| A shared policy fails with a service's key | No longer, if the policy has a line for that service. |
| `expire` says too soon that a node is full | Possible, but that is a false failure. |
| A chosen seeder follows no node after a lift | True. It runs no shared code, but `expire` does not see it as running. |
| `retire --keep-last` drops nothing for names such as `v42` | True, with a warning and an upgrade step. |
| Nodes of ad5bf258 hide a revocation from `retire` | True only if all nodes are rolled back, and those serve revoked code anyway. |
| A JVM that cannot seed and has a slow clock needs `--run` | True, with `--latest`, if its clock passes the old seeder's start just while it waits for the cache. |
| A named seeder ends only the first round | True. It costs two more seeders, and no command says otherwise. |
| A chosen starter that forks is not noticed | True. No command reports success for it. |
| An audit that has passed answers a `save` for 2 s after a retire | Only for a caller whose last `save` has just timed out. Each answer is used once. |
| A lift by name fails once both voters of a late revocation are replaced | Possible. That is a false failure, and `status` gives the fingerprint. |
| A seeder that has given up still publishes its AOT cache, or publishes one that is revoked | The file holds only classes of its jars, and no node serves it until the lift. |
| A seeder that has had a SIGHUP gives no `--batch` evidence | Still so. `await` then fails, so it is no false success. |

## Not tried

A `KeyedCache` that compiles purged bytes again may fail its `save`. A seeder that is process 1 may keep its `--while` watcher as a zombie.

`helm install --wait` passed with no node up for a tester, since Helm does not wait for a StatefulSet with `OnDelete`.
