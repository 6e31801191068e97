# Testing the promises under faults

`fleetwarm lab faults` starts real nodes, loads them with the real client and real instances, and
makes them fail. It records every operation with its times, and then holds the record against the
[promises](../docs/guarantees.md). A run takes about three minutes.

```sh
fleetwarm lab faults --nodes 5 --seed 2
```

If a promise was broken, the status is 1, a few lines of evidence are shown, and the record and the
nodes' logs are kept. The seed fixes the faults. The timing of the load differs from run to run.

## What is promised, and what checks it

The record is checked for these. `CheckerTest` doctors a record for each rule, and expects exactly
that rule to break.

| Promise | The check |
| --- | --- |
| A publish is saved only on a majority | No publish starts and is saved while a majority is down. See also the ambush below. |
| A majority is enough | Every publish that meets no outage is saved, within 30 s at most. |
| A saved entry survives any minority, and a crash of all | After the faults, each node alone serves a pack and feed with every saved entry, and each entry is fetched by name. |
| A node that is stale, cut off or catching up never says "absent" | Every answer to a fetch, by name or by routine, holds each entry that was saved before the fetch began. This rule has no exception for outages. While an old disk serves unconfirmed, an answer may say that it is partial instead. |
| A fetch takes 2 s at most | Each fetch that is given all addresses, unless an outage falls into its 2 s. In `power_cut` and `ambush_old` only fetches of saved entries count. |
| The feed brings a saved entry within 2 s | For each follower and entry, from the save or the follower's launch. After an outage the 2 s begin 2 s later, as a follower pauses between tries. |
| Nothing crosses builds | Three builds share routine names and claim parts. Fetches also ask one build for another's entries. Instances of two builds report different fingerprints. |
| Entries arrive whole | The bytes of the code and of every claim are compared with what was published. |
| A retired entry stays away, and the build can be used again | One build is retired every 11 s while it is published to. Entries of an older epoch must be absent, except while an old disk serves unconfirmed, and newer ones present. |
| Outputs are those of a cache-free run | Instances of Lanternpay start one after another: two builds, two mixes, an odd setting, their own shard numbers, late plugin loads. Every answer is compared with the stock JVM's. |
| A start is never blocked or failed | While all nodes are dead, and while all are paused, a new instance must serve 5,000 requests, optimize code and exit. The nodes return only after that. |
| A node comes back by itself | It must be ready within 90 s of each repair. |

An *outage* is a time without a majority. A node is out from the start of a recorded fault until it
first says ready after the repair. A node that says "not ready" with no fault to blame counts as
reachable, so nodes cannot excuse themselves. While all links are slow, both deadlines are 8 round trips longer.

Other tests, which this command does not repeat, cover the rest:

| Promise | Test |
| --- | --- |
| A bad cache costs a start 200 ms at most | [`lab bad-cache`](figures-of-one-start.md#when-the-cache-fails) |
| No entry goes in before its claims hold, and code goes when one breaks | `LedgerRandomTest`, `DifferentialTest`, the `*TrapsTest` classes, `MixedFleetIT` |
| The fingerprint covers the build, and only fingerprinted bytes are loaded | `FingerprintIT`, `BuildClassesTest` |
| Values from outside the build are never published | `SecretTest`, `SecretsIT` |
| Overwriting a running instance's jar changes nothing | `FingerprintIT` |
| An instance says once that the cache is away, and uses it again when it is back | `BadCacheIT` |
| A publish that was held back for the cache, or for a turn, gets its turn | `DraftsTest`, `CrowdSimulationTest` |
| A node that starts, also on an empty disk, has its packs before it says ready | `ServingTest` |
| Folders of release 0.1.0 open whole | `ReleasedFolderTest` |
| An old disk vouches for nobody; a lost majority stays down until the loss is accepted | `RecoveryTest` |
| An acknowledgement follows the fsync, counts once, and does not outlast a wipe | `SimulationTest` |
| A wrong key reads and stores nothing; foreign nodes do not join; keys rotate | `SealerTest`, `MembershipTest`, `BadRequestTest` |
| Quotas refuse and drop nothing; a failed write stops the node | `RetentionTest`, `ProcessTest` |
| Oversized, malformed and trickling requests are refused | `BadRequestTest`, `DecoderFuzzTest` |

Nothing times the 0.7 s in which a cut-off node refuses a read. The 2 s are promised only for nodes that are
not overloaded; the check grants no such excuse.

## The load

Six publishers send about 150 entries a second (`--rate`), and a new one starts twice a second.
Three fetchers have all addresses, and one more for each node has only that node's, so that no healthy node can cover for it. They mostly ask
for the entry that was saved last. Each build has a follower that stays, and one that boots anew every
few seconds. One instance runs at a time (`--instances`, `--size`).

## The faults

`--suite processes`, the default, runs the steps down to `ambush_damaged`, and `--suite replication` the others. `--steps` picks some.
Each hits the largest minority unless it says otherwise.

| Step | What happens |
| --- | --- |
| `kill`, `pause` | `kill -9` or SIGSTOP, for 1 to 4 s |
| `empty_disk`, `old_disk` | The nodes return with no data, or with a copy that was taken while they ran and is put back into the same files |
| `damaged_disk` | A table, a write-ahead log or the manifest is overwritten in part, cut short or deleted |
| `wipe_each` | Every node is emptied in turn, each once the last is ready |
| `kill_majority`, `kill_all`, `pause_all` | As named |
| `ambush_empty`, `ambush_damaged` | Entries are saved on a bare majority. One of it loses its disk, the rest of it pauses, and the stale nodes return. Those that run are a majority without the entries, and must not say "absent". |
| `ambush_old` | The same with an old disk that looks whole |
| `power_cut` | All are killed, and a minority returns 8 s after the others are ready |
| `pause_retire` | A pause across a retire. Then the retired entries are fetched by name. |
| `twin` | A member is replaced while its old process goes on. Then each of the two has a minority of the others on its side of a partition. |
| `slow_minority` | Links of 20 kB/s, to peers and clients, for 12 s. This excuses nothing. |
| `slow_all` | Round trips of 200 ms and then 800 ms on all links |

With any of the last three, all traffic passes through a relay in the recording process. It loses no packets.

Put a run in the background with `setsid` or `nohup`. If the shell that started it ends while a node is
paused, the system hangs up on that node, and the run fails with "did not come back".

`FaultsIT` runs five steps in every build, with `--no-deadlines`: on two shared cores lateness says
nothing about the product, so it is printed and does not fail. All other rules hold at any speed. Beside
a late operation stands how long the recording process itself was stalled, which excuses nothing.

## Partitions and full disks

This gives each node a network stack and a small disk of its own, in private namespaces. It cuts links
both ways and one way, between nodes and to clients, and fills the disks. It needs root.

```sh
lab/src/test/sh/cut-networks.sh "$PWD/target/fleetwarm/fleetwarm" 5 /tmp/cut
```

## On other machines

Killing a process does not test fsync. For power loss, load a test cluster from one more machine,
and inject the faults from outside. When the time is up, the load goes on until every node is ready, for
90 s at most. Then it winds down, and the audit follows.

```sh
fleetwarm lab faults record --cache a:7400,b:7400,c:7400 --seconds 300 run.record
fleetwarm lab faults check run.record outages.record
```

Faults that leave a majority need no note. For each other one, write a line in `outages.record`, in
Unix microseconds of the load machine's clock. `endUs` is when the repair began, and nodes count from
0 in the order of `--cache`. From `struckUs` to `endUs` nothing may be saved; if clients could still
reach the nodes, make the two equal.

```text
Fault {"startUs":1799157341000000,"struckUs":1799157342000000,"endUs":1799157349000000,"what":"power loss","nodes":[0,1,2]}
```

If a majority restarts while others stay away, also write `Doubt {"startUs":...,"endUs":...,"oldDisk":false}` for the time until all are ready.

## Results

Each ran once: those on virtual machines at commit 52a5438, before release 0.1.0, and the others at 70f5e7e (`cut-networks.sh` at 74af122). Earlier runs, the failed ones too, are in the
[log of the check](reviews/record-of-0cb3b017.md).

| Run | Nodes | Saved | Slowest fetch | Slowest feed | Result |
| --- | --- | --- | --- | --- | --- |
| `lab faults --seed 1` | 3 | 9,851 | 124 ms | 296 ms | Passed |
| `lab faults --seed 2` | 5 | 10,692 | 297 ms | 956 ms | Passed |
| `lab faults --seed 2 --suite replication`, which has round trips of 800 ms | 5 | 12,694 | 2,396 ms | 2,384 ms | Passed |
| `cut-networks.sh` | 3 | 19,903 | 133 ms | 860 ms | Passed |
| Three virtual machines | 3 | 23,310 | 611 ms | 1,371 ms | Passed |
| Three virtual machines | 5 | 21,605 | 678 ms | 1,305 ms | Passed |
| Three virtual machines | 7 | 21,145 | 793 ms | 1,607 ms | Passed |
| A virtual machine for each node | 3 | 21,225 | 501 ms | 1,600 ms | Passed |
| A virtual machine for each node | 5 | 24,537 | 679 ms | 1,401 ms | Passed |
| A virtual machine for each node | 7 | 26,351 | 661 ms | 1,366 ms | Passed |
| Control: the same, with fsync made to do nothing | 3 | 7,872 | | | Failed, as it must: 588 wrong "absent" answers |

Local runs shared 26 cores of an AMD EPYC machine with other work, at a load of 35 to 90.

On virtual machines the clusters of 3, 5 and 7 ran side by side for 250 s (`lab faults record`), on three machines
of 4, 4 and 2 cores, and on seven of 2 cores. The load had a machine of its own. They met partitions both ways
and one way, a pause, wrong clocks, a slow and a full disk, and power loss of a minority and twice of all. At the end
one of the three machines was replaced, and three of the seven had their data emptied. Traffic between the
machines went through tunnels that used their cores. The slowest publish outside an outage took 2.5 s.

These runs have a handful of followers at a time. That log also has runs with 800 idle followers, full quotas, pins and
stock JVMs, and the late deliveries that they found.

## Simulation, and the nodes' own tests

**Simulation.** The real replica, store and publish attempt run on a simulated clock, network and
disk, in clusters of 3, 5 and 7. A schedule mixes power losses, wipes, old disks, twin members, paused nodes and publishers,
recorded publishes, one-way partitions, slow and thin links, lost, late and doubled messages, slow and full disks, and clocks up to 20% off in rate,
often right after an acknowledgement. Its publishers have no clock at all. It checks the copies of every saved entry after each fault, and
every read. When the faults end, all nodes must become ready and converge. They must then serve over slow links, and with a
minority down, also after a power cut. It leaves out RocksDB, HTTP, sealing and the building of packs.

```sh
mvn test -pl node -am -Dtest=SimulationTest -Dsurefire.failIfNoSpecifiedTests=false -Dschedules=250000
```

Seeds 0 to 249,999 passed at commit 70f5e7e, with 11.8 million saved publishes, 12.5 million reads,
561,000 wiped disks, 138,000 old ones and 81,000 twins. Every build runs 3,000 schedules, and `-Dseed=N -Dschedules=1` replays one and prints it. Bugs that
the tests plant around the real code must each be caught:

| Planted bug | First seed that catches it |
| --- | --- |
| Acknowledging before fsync | 15 |
| Skipping catch-up | 1 |
| Counting a node twice | 0 |
| Counting an acknowledgement from before a wipe | 5 |
| Reading without asking the peers | 1 |
| Storing a publish in whatever epoch it finds | 0 |
| Reading through a replaced twin | 64 |
| Taking an unconfirmed node's word, for a recovery or a read | 14 |
| Calling an entry absent while unconfirmed | 14 |
| Giving up a reply after 700 ms | 7 |

**Real RocksDB and sockets.** The tests in `node/` wipe every node in turn, restore an old disk, start a twin, replay a publish, open folders of release 0.1.0,
damage each kind of file, make a write fail in a real process, mix in foreign disks, members and
keys, rotate the key, retire, fill quotas, and send malformed, oversized and trickling requests.
`node/src/test/sh/try-runbook.sh` follows the [runbook](../docs/runbook.md) with real nodes and instances, and `try-upgrade.sh` its upgrade.
