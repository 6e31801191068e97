# A test of the operator's tools

A model tested 74232d59 and 9b70304c on two cores of a crowded machine, so it timed nothing. It changed no product code, and left out `await`, `reseed` and `doctor`.

**No record lost a pinned entry or brought back a revoked or retired one. What broke is the rule for which builds are one release or one service.**

## Found

Each has a case with a control. The one on `vouch` is fixed since: at a90a90a5 its case passed, and so did an `await` after it.

| Bug | Kind |
| --- | --- |
| [An agent's upgrade splits a Spring Boot or Quarkus release](../bugs/upgraded-agent-splits-a-boot-release.md) | Loss, and a revoked release is served |
| [A JDK's own module ends a revocation](../bugs/jdk-with-a-vendors-module-escapes-a-revocation.md) | A revoked release is served |
| [Two programs of one image expire each other](../bugs/programs-of-one-image-expire-each-other.md) | Loss |
| [Services of one main class and branch expire each other](../bugs/services-of-one-main-class-and-branch-expire-each-other.md) | Loss |
| [Backing off from seven nodes to five adds no member](../bugs/helm-backs-off-a-growth-and-adds-no-member.md) | False success |
| [Dated tags never expire, with no warning](../bugs/dated-tags-never-expire-unwarned.md) | False success |
| [A release's cold instances are not counted](../bugs/cold-instances-of-a-release-are-not-counted.md) | Wrong count, and a false failure |
| [`vouch` passes over a running seeder](../bugs/vouch-skips-a-seeder-whose-twin-has-ended.md) | False failure |
| [A control installs shared code](../bugs/control-installs-shared-code.md) | Low |

The cases for launchers use a small program under the name of Tomcat's main class. The trial of Quarkus had its layout, and not its code.

## Records

Three nodes ran beside three publishers, one reader and three operators. The operators ran the real `pin`, `unpin`, `retire`, `expire` and `revoke` at once, with the fleet key or the service's, on releases of up to three builds. The rig and its checker were written for this test, and are not kept.

The checker's rules were these. An entry is absent only after a retire that overlapped or followed its save, and said that it had dropped that build or might. A pinned release loses nothing. Nothing comes back after a retire or a revocation, and no other release is revoked. With the answers of run 4 falsified in three ways, it reported each.

| Run | Commit | s | Faults | Saved | Fetches | Commands | Retires in doubt | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 74232d59 | 200 | Kills of one or all, pauses, lost disks, 3 swaps of a member | 335 | 1,994 | 246 | Not counted | 0 |
| 2 | 74232d59 | 160 | An upgrade from 160ad050, then kills, pauses and lost disks | 246 | 1,667 | 194 | Not counted | 0 |
| 3 | 9b70304c | 300 | 13 times, a member frozen, killed or emptied amid a stream of the library's retires | 556 | 3,139 | 246 | 11 | 0 |
| 4 | 9b70304c | 300 | The same, 11 times | 627 | 3,222 | 230 | 16 | 0 |
| 5 | 9b70304c | 220 | As run 1, with 7 swaps | 445 | 2,246 | 151 | 1 | 0 |
| 6 | a90a90a5 | 90 | A stop, a pause, a lost disk and 3 swaps | 190 | 970 | 96 | 0 | 0 |

No run cut the network, or had five nodes. The clients were those of 74232d59. Eleven of the retires in doubt in runs 3 and 4 had not heard the votes, and five of those were of revoked builds. Once a build saved again after about 16 s while its member stayed away.

## Other trials, once each

- **`--while`.** The command got no blocked signal, stray descriptor or variable of the agent's, also in the C locale. Its 0 seeded the build on both runtimes, and a 4 made `serve`'s run fail.
- **`serve`.** 8,000 answers were right, through a `vouch`, a warm start and a `revoke --expect 2` under load. After SIGTERM it answered a slow and a small request. An answer of 5 MB was cut short, but the trial left it unread for the whole drain.
- **`revoke`.** It counted a control, readers and an instance behind a relay. A later start through that relay got no code.
- **Keys.** Through all steps of a rotation, keys derived from both fleet keys worked, and a pin and a revocation were kept. The first start, of 0.7 s on a node that had just restarted, installed nothing, which was not traced. A stored pack of 7 MB reached old and new keys, also through a relay. Files with mixed or no keys were refused with their cause.
- **`retire`.** Beside one frozen and one running follower, three nodes had freed a revoked build's packs and tables 3 s later, and kept no deleted file open.
- **`jlink`.** One module, linked into JDK 25 and into JDK 21, was one release.

## Leads

Seen, with no case:

- `retire NAME` refuses a release while one of its builds has only a name, as after a seeder was killed. `pin`, `unpin` and `revoke` take it, so step 4 of a revocation fails.
- A later build of a revoked release has its first code acknowledged and stored, though never served. Its seeder then waited 20 s at its exit, and a `serve --seed` of a revoked build 15 s.
- After a retire, a running `serve --seed` neither saves again nor tells its name, so `await` says that no seeder has reported.
- With the fleet key, two launchers' programs named `main-3f2a9c1` and `main-81be07a` expire each other, as the manual's rule for names says.

By reading:

- A main class that is given with slashes is cut to its last word, so `org/apache/catalina/startup/Bootstrap` is no launcher.
- If a name has builds of the fleet key and of a service's, no option picks the former by name.
- `revoke main` exits with 0 beside an older release with code, although the newer one has only a name, and its later builds are not covered.
- `expire` reads the last gap only in its first survey. A node that starts from a snapshot notes its gap only at a peer's first call.
- `revoke NAME` takes both programs of one image under a launcher, and refuses the name without one.
- `jlink --strip-debug` may give other classes on another JDK, and so another release.
- A cluster of one node leaves a file in `/dev/shm` at each start.

Not tried: a verdict of `savings` on real instances, snapshots beyond reading their code, stores from before 160ad050, and the chart on real kubelets.
