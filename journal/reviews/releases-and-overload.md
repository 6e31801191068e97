# Releases and overload, read and tried

A model wrote this, and ran the tests. It wrote none of the product's code.

**No record lost, changed or revived an entry, pin or revocation, and no follower skipped an entry.** Reading found four bugs around releases. One came with the fixes.

## Found

Each has a case under `faults/cluster`, with a control that passed, and went wrong at least twice.

| Case | What goes wrong | At 642e7c48 |
| --- | --- | --- |
| `services-of-one-branch-expire-each-other` | `expire` drops a program's only build. | The same |
| `upgraded-small-runtime-splits-a-release` | `expire` drops the newest release, and `revoke` misses a later build. | The same |
| `revoke-of-a-retired-build-misses-its-release` | `revoke` exits with 0, and another build of the release is served. | The control fails too |
| `full-node-keeps-an-unpinned-release` | `retire` calls an unpinned release pinned, and makes no room. | Right |

## Read

- **Releases:** `Release`, `StandIns`, `Pins`, `Revocations`, `RetiredReleases`, `Lineages`, `Newest`, `Survey`, `RevokePlan`, `Usage`, `StrayUses`, `Kinship`, and the commands that use them.
- **Retires:** `Retirements`, `Stakes`, `Retirer` and `RetireAttempt`. No order was found in which a lapsed vote loses an entry, or lets a retire pass falsely.
- **Overload:** `Door`, `Admission`, `Connection`, `Lobby`, `Lane`, `Readings`, `Channel` and `Turn`. No path was found that leaves a request unanswered, and so keeps its permit.
- **Clients:** the changes to `Budget`, `Race`, `Following` and `SidePolls`, and the census by id.

## Records

The rig and its checker are those of [the record of 642e7c48](record-of-642e7c48.md), unchanged. All shared five cores, also with the trials below. Wait is the longest for a fetch, pack or feed beside a ready majority, without herds and large packs.

| Seed | Commit | Nodes | s | Faults | With | Saved | Builds retired | Majority | Wait | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | e8a97240 | 3 | 200 | all | An upgrade from 160ad050, a rotation, herds of 100 | 28,101 | 44 | 127 s | 1.3 s | passed |
| 8102 | e8a97240 | 5 | 170 | disks, pauses, cuts | | 29,043 | 31 | 143 s | 1.7 s | passed |
| 8103 | 283137fb | 3 | 170 | disks, partitions, kills, lost and old disks | Nodes of 160ad050 | 13,702 | 14 | 66 s | 1.8 s | passed |

Run 8103 was meant to upgrade, but the rig does that only with a rotation. Its nodes and commands stayed on 160ad050, so it shows only the new library's clients beside them. No record ran on the nodes of 283137fb. Each run had only one hung disk, so they say little about votes that lapse. The cores were over 85% busy for 41%, 57% and 88% of the time.

## Other trials

- One release on Temurin 25, another 25 and JDK 21 had three builds, and `expire` kept all.
- `status`, and dry runs of `expire` and `retire`, chose the same builds from the tools of cd585b2e, 160ad050 and 283137fb, on nodes of 283137fb.
- After a retire, three nodes went back to 160ad050, retired another release, and were upgraded again. The newest release outlasted two rollbacks.
- The door answered 270 of 270 requests for `/ready` of 23, 1,024 and 1,025 bytes, sent whole, split, or with the sending side closed.
- A full node that kept running took an `unpin`, and then the `retire`, in two trials. So did a restarted one that lacked only 8 MB of each build; why was not traced. The case makes it lack 24 MB.
- With one node full and far behind, `pin` worked. With another stopped too, `pin` and `revoke` were refused, as at 642e7c48.

## Not checked

Thousands of followers, the limits on connections and waiting requests, a follower in debt, a stalled log, an unusable folder of packs, and the census beyond what the records use. Nothing after 283137fb was read.

## Leads, by reading

- A node keeps a stray use under the epoch that it knows. On an empty disk that is 0, so the use should not count for a build that was once retired.
- `unpin` also frees a pinned build that has only that name so far, which may then get other code.
- A build's code includes the JDK's image if `jlink` has added modules. Such a service, linked anew on a patched JDK, should escape its release's pin and revocation.
- `SidePolls` does not close its inner polls when it stops bringing entries.
- A full node that is behind seems to pull the same entries again and again. Trials took more CPU time the longer one was stuck.
