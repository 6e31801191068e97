# The independent check of 0.7

A model that wrote none of the product listed the promises, recorded what clients sent and got while nodes failed, and held the records against the list. [Earlier checks](reviews/record-of-0cb3b017.md) are among the reviews.

**No record shows a lost entry, pin or revocation, a wrong answer or a crash.** Two promises did not always hold. Three runs missed the 2 s, by up to 1.1 s, on cores that were nearly full. And [a node that has copied a build can undo part of a `reseed`](#a-copy-undoes-part-of-a-reseed).

## The promises

The last column names the rules of [`faults/lib/cluster`](../faults/lib/cluster/README.md). "Lab" means [the rules of `lab faults`](fault-testing.md), which were written apart from those. A dash means that these records do not check it.

| | Promise | Source | Checked by |
| --- | --- | --- | --- |
| 1 | Outputs are those of plain `java`, after late loads and while nodes fail. | The brief | B1, lab |
| 2 | No entry reaches another build, and none changes on its way. | The brief | B2, C2, lab |
| 3 | No entry goes in before its claims hold, and code goes before a lost bet shows. | The brief | Only through outputs |
| 4 | A publish is saved only on a majority, and a majority is enough. | The brief | B5, C12/C13, lab |
| 5 | A saved entry survives the loss of any minority, and a crash of all. | The brief | B6, A2, lab |
| 6 | It can be fetched, and reaches followers, within 2 s. | The brief | B7, A1, lab |
| 7 | A bad cache never blocks or fails a start, and delays it by 200 ms at most. | The brief | B1, B8, lab |
| 8 | A herd gets its pack while nodes crash. | The brief | B11, with 60 at once |
| 9 | Checking claims costs far less than compiling. | The brief | - |
| 10 | No fetch passes for complete without a saved entry. A poll or whole pack has all that was saved. | Guarantees | B6, C4/C7, C8 |
| 11 | A minority answers nothing. Unconfirmed nodes save nothing, and call nothing absent. | Guarantees | C10, C12, lab |
| 12 | A retired epoch never comes back. A retire needs every member. | Guarantees | O9, O11, P5, lab |
| 13 | No retire drops what is saved later or pinned. A failed unpin undoes no later pin. | Guarantees, retiring | B6, P1, P2 |
| 14 | A revocation needs a majority and is final. None of that code is served or saved after it. | Guarantees | K0 to K4, P4 |
| 15 | Followers hear of a revocation within 2 s. | Guarantees | B7 |
| 16 | Instances then drop the code, in running frames too, and `revoke --expect` counts them. | Guarantees, runbook | K5; frames only through outputs |
| 17 | `/ready` says 200 only while the node answers. | Guarantees | C6 |
| 18 | All this holds while members change, and a removed node serves nothing. | Guarantees, runbook | M1, C12, all others |
| 19 | A node on an empty, old or damaged disk catches up first. A twin counts for nothing. | Guarantees, repairs | C15, C19, B6, lab |
| 20 | A node mends a lost log, manifest or `CURRENT`, and is not ready without a table. | Guarantees, repairs | C26, B6 |
| 21 | A failed write stops a node. A full one refuses, says so, and drops nothing. | Guarantees | C16, C18, lab |
| 22 | A stored pack that is torn, deleted or another store's is made anew. | Guarantees | C2, C4/C7, B11 |
| 23 | Publishes that come too fast are delayed and not lost, and feeds stay in time. | Guarantees | C12/C13, B7 |
| 24 | A node needs 1 GB. | Runbook | C24 |
| 25 | A key reaches only its service, and a reader changes nothing. | Keys | S2, S10, S11 |
| 26 | A rotation keeps all entries, and ends the old key. | Keys, runbook | S12 |
| 27 | Expiry spares what is pinned, running or newest. | Retiring, runbook | X1, B6 |
| 28 | Two instances seed, and a lost one is replaced. | README | E1 to E3 |
| 29 | A `reseed` outlasts restarts, the next starts seed, and later ones get the new code first. | Savings | P3, E1, P6 |
| 30 | A relay that fails costs only time. | Runbook | C2, C4/C7, O9, K1, B7 |
| 31 | Earlier releases' folders open whole, with pins, retirements and revocations. | Changelog | A2, P2, P4, P5, U1 |
| 32 | A rolling upgrade from 0.6 loses nothing, and serves both releases' clients. | Changelog, runbook | All rules for entries |
| 33 | No private value is published. No reader forges code. No foreign node joins. | Guarantees, keys | - |
| 34 | Controls measure a build, and a slow one is repaired. | Savings | - |
| 35 | Quotas, and the limits of requests, connections and packs | Guarantees, keys | - |
| 36 | `--accept-loss`, wrong clocks, `--keep-last` and lost uses | Repairs, retiring | - |

## The runs

Nodes, proxies and clients shared six cores of a busy machine, and no run was repeated with its seed. The table has the worst wait of each kind in ms, while a majority was ready, with no slack and no excuse. "Starts" are instances whose answers were compared with plain `java`'s.

| Commit | Run | Nodes | Seed | Saved | Fetches | Starts | Fetch | Feed | Revocation | Result | Cores busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 160ad050 | `load.py` | 3 | 70101 | 84,256 | 630,366 | 144 | 2,053 | 2,600 | 951 | **4 late** (1); **C19** (2) | Not noted |
| 160ad050 | `storm.py` | 3 | 70102 | 26,461 | 90,863 | 32 | 510 | 1,374 | 258 | **P6** (3) | 79% |
| 160ad050 | `storm.py` | 3 | 70202 | 23,641 | 81,582 | 35 | 329 | 817 | 161 | **P6** | 77% |
| 160ad050 | `storm.py` | 5 | 70203 | 21,496 | 117,945 | 21 | 1,310 | 1,759 | 164 | **P6** as first written (4) | 90% |
| 160ad050 | `lab faults` | 3 | 70204 | 11,094 | 24,395 | 31 | 334 | 917 | | Passed | 73% |
| 160ad050 | `lab faults --suite replication` | 5 | 70205 | 22,700 | 57,939 | 53 | 3,191 | 3,088 | | Passed (5) | 71% |
| 160ad050 | `cut-networks.sh` | 5 | | 19,197 | 53,147 | 35 | 345 | 954 | | Passed | 65% |
| 160ad050 | `lab rollout java`, JDK 25 | 3 | | 9,011 | 9,011 | 4 | | | | Passed (6) | |
| 160ad050 | `lab rollout java`, JDK 21 | 3 | | 7,429 | 7,429 | 4 | | | | Passed (6) | |
| d79ff207 | `load.py` | 3 | 70301 | 91,977 | 676,563 | 162 | 2,064 | 2,611 | 2,156 | **Late** (7) | 85% |
| d79ff207 | `storm.py` | 5 | 70303 | 21,089 | 113,249 | 16 | 1,001 | 3,081 | 150 | **Late** (8); **P6** | 92% |

1. One fetch and three deliveries, all in `new_members`. The control was prompt and the proxies did not lag. That fits [the starved clients' JVM](bugs/record-with-starved-clients-is-late.md), but no profile was taken. No start was delayed by more than 150 ms.
2. A node did not set its store aside after `damage`, and passed all later audits. It had been killed just after a retire. The damaged table and its neighbours had no parity, which a node deletes for replaced tables, and three newer tables had. The rig took any table that the manifest had ever added for one in use, and other nodes' manifests showed that they keep such records. The rig now looks for the deletion too. The run's files were gone, so this cause is likely and not proven.
3. The rig read the wrong statistic, so this run does not show that its instances installed code. The others do: 2,000 to 11,000 entries on each JDK.
4. P6 first asked for new code first after any `reseed`. Two nodes still sent the 105 entries that had come since the last one, of 7,894, behind the old ones. A node plans a pack anew only after a pause if little has changed, and no time is promised. The rule now covers a build that has grown by a third, and this record passes it.
5. The suite has round trips of 800 ms, and eight of those are added to its deadlines.
6. The payments sample with G1 and `--auto-seed`, while a node was killed, one emptied, one paused, and then all killed. Two instances seeded and two started warm. All 2.7 million answers were right. The two runs shared their cores with a build, so their speeds mean nothing; none reached full speed in its 40 s.
7. One fetch, one revocation and eight followers, all in `new_members` again. Six of those were reading their packs, and each entry that they were owed counts, which makes 79,383 deliveries. Single requests through the same proxies took up to 1.2 s meanwhile. The other 24 faults were in time in both runs.
8. Three new followers waited 2.0 to 3.1 s for their packs, while two members were out. The last read the flooded build of up to 8 MB. These cores were past the 85% at which the promise ends, but the clients used part of that, so the product is not cleared.

`load.py` has 25 kinds of fault, one at a time. In `storm.py` each node draws its own, so they overlap: kills, power cuts, pauses, cut and thin links, bad disks, torn and deleted packs, and lost, old and damaged stores. Meanwhile two members join and two leave, and clients retire, pin, revoke, reseed, expire and flood. Its runs had 22 to 34 faults in 150 s, and no majority for 42 to 74 s.

### Earlier releases

Three nodes of each release and their clients got `kill -9` under load, and 160ad050 opened the folders. Each saved entry was then fetched by name at each node, and compared byte for byte, and each node's packs were read. A retirement held, and so did a pin and a revocation where the release had them. No store was set aside.

| From | How | Saved | Lacking or changed |
| --- | --- | --- | --- |
| 47fac62 | `kill -9` | 2,367 | None |
| d6c36f9 | `kill -9` | 2,621 | None |
| e0f0cbc | `kill -9` | 2,923 | None |
| ad5bf258 | `kill -9` | 2,399 | None |
| 5a990681 | `kill -9` | 2,975 | None |
| cd585b2e | `kill -9` | 3,674 | None |
| cd585b2e | Rolling, while both releases' clients publish, follow and retire | 11,642 | None; the slowest fetch took 119 ms, and the slowest feed 292 |

### After the last fix

The same runs were repeated with new seeds at 91f57e0c, whose code is the release's. Three ran at a time, each on cores of its own. Again nothing was lost, and no answer was wrong. An upgrade's row has the old release in place of a seed.

| Run | Nodes | Seed | Saved | Fetches | Starts | Fetch | Feed | Revocation | Result | Cores busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `storm.py` | 3 | 80102 | 25,458 | 86,842 | 30 | 477 | 932 | 152 | Passed | 83% of 6 |
| `storm.py` | 5 | 80103 | 20,465 | 110,974 | 18 | 1,106 | 1,942 | 123 | **P6** | 92% of 6 |
| `load.py` | 3 | 80101 | 90,964 | 697,507 | 165 | 1,301 | 1,858 | 1,280 | Passed | 79% of 8 |
| `lab faults` | 3 | 80104 | 10,142 | 22,171 | 29 | 6,831 | 4,891 |  | **Late** by the lab's rules | 68% of 6 |
| `lab faults --suite replication` | 5 | 80105 | 18,775 | 44,742 | 47 | 3,205 | 2,417 |  | Passed | 72% of 6 |
| `cut-networks.sh` | 5 |  | 19,324 | 54,699 | 35 | 327 | 961 |  | Passed | 62% of 6 |
| `upgrades.py kill` | 3 | 47fac62 | 2,897 | 8,691 | 0 | 93 |  |  | Passed | 69% of 6 |
| `upgrades.py kill` | 3 | d6c36f9 | 2,303 | 6,909 | 0 | 104 |  |  | Passed | 67% of 6 |
| `upgrades.py kill` | 3 | e0f0cbc | 2,865 | 8,595 | 0 | 71 |  |  | Passed | 67% of 6 |
| `upgrades.py kill` | 3 | ad5bf258 | 2,614 | 7,842 | 0 | 100 |  |  | Passed | 69% of 6 |
| `upgrades.py kill` | 3 | 5a990681 | 3,368 | 10,104 | 0 | 90 |  |  | Passed | 62% of 6 |
| `upgrades.py kill` | 3 | cd585b2e | 3,991 | 11,973 | 0 | 89 |  |  | Passed | 64% of 6 |
| `upgrades.py rolling` | 3 | cd585b2e | 11,739 | 43,952 | 0 | 131 | 285 |  | Passed | 46% of 6 |

With eight cores, `load.py` was in time while members changed.

The late run had three fetches of up to 6.8 s and six deliveries of up to 4.9 s, all in one ambush. One node was paused, and the other two had just restarted. The lab expects the one with a damaged table to stay out until it has caught up. But it mended the table from its parity, and both logged "serving, unconfirmed" until the third was back. They answered with what they had, as partial, and the three fetches that found nothing waited for a complete answer. The 2 s are promised only with a confirmed majority, so this is a gap in the lab's checker, which marks no doubt for a mended store. The checker was not changed, and the run was not repeated.

The model that led the work started these runs with the tester's script, and made this reading.

## A copy undoes part of a reseed

A node ranks a variant first if it arrived after the request to reseed, by that node's own order of arrival. But a node that catches up copies a build in a staggered order, so that its pullers seldom fetch the same entry. Old entries then count as new, or new ones as old, and starts get the old code for those routines. They are as right as before, and as slow.

The first guess was that only a node which is down during the `reseed` is hit. Then all three nodes of a storm were. A trial without load had 1,500 routines, each with an old and a new variant. All nodes put all new ones first. Each was then emptied in turn, and had 1,243, 1,307 and 1,468 of them first.

It is [a known issue](../README.md#known-issues). A sound fix needs the request in each entry, and so another format.

## Checking the checker

Each rule must first catch a small doctored record. `audit.py` then spoils a real one: it drops an entry from a fetch, changes one, moves one to another build, hides a routine from all followers, changes an output and clears a pin. It catches all of these in each record of `load.py`, `storm.py` and `upgrades.py` above; the last storm's was not tried.

Reading `check.py` showed two holes. One slow fetch of the control excuses a follower that never gets a routine, and an audit that gives up early breaks no rule. A1 and A2 close those. A1 at first missed a hidden routine too, because outages cut its wait into short stretches. It now adds those up.

## Not checked

- The promises with a dash, and the choice of a near node.
- Claims, but through outputs: no install was matched with its claims.
- Herds of more than 60, seven members but for a moment, and `load.py` on five nodes, which needs more cores.
- A real loss of power, several machines, and stores large enough to be watched by `inotify`, which takes 128 tables.
- Packs of over 8 MB under overlapping faults, and more stored packs than a node has room for.
- Names and AOT caches across an upgrade, going back to 0.6, and the small runtime's code after a `revoke`.
- The launcher's options, fingerprints, ZGC, agents, `await`, `explain`, metrics, systemd, Kubernetes and all figures of speed.

## Repeating it

```sh
export RECORD=/tmp/record JAVA21_HOME=...
faults/lib/cluster/run.sh ./fleetwarm 3 70101 && python3 faults/lib/cluster/audit.py $RECORD
python3 faults/lib/cluster/storm.py ./fleetwarm 5 70203
python3 faults/lib/cluster/upgrades.py ./fleetwarm kill 47fac62
python3 faults/lib/cluster/upgrades.py ./fleetwarm rolling cd585b2e
```

[The lab's page](../lab/README.md#testing-the-promises) has the other commands.
