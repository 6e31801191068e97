# The last check of the bug fixes, at 0cb3b017

Both testers are models, and wrote none of the product. **No record shows a lost entry or a wrong one. The 2 s were often missed,** on cores
that were saturated, at a machine load of 85 to 150 on 32 cores for the last runs. No run had idle cores, so these runs neither confirm the 2 s nor rule out a cause in the product.

## Records under overlapping faults

"All" is kills, power cuts, pauses, cuts, lost and old disks, twins, disk faults, clocks, herds, key rotation, changes of members, `retire`, `pin`, `revoke`
and `expire`, drawn at random, so a run need not meet each. Routed runs drop real packets, and have no twins or slow links. A run has 80 to 180 s of faults.
Waits are the worst, in ms, while a majority was ready. Writers were slowed more in 95103 to 95107. The rig is not in this repository.

| Commit | Seed | Nodes | Faults | Saved | Fetch | Pack | Feed | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0cb3b017 | 95101 | 3 | All | 15,722 | 864 | 2,220 | 2,313 | **Late; a false success of `revoke`** (1) |
| 0cb3b017 | 95102 | 5 | All, routed | 22,041 | 2,100 | 3,784 | 3,469 | **Late** |
| 0cb3b017 | 95103 | 5 | All | 12,742 | 2,712 | 4,741 | 3,830 | **Late,** a revocation too (3,010); status 1 (2, 3) |
| 0cb3b017 | 95104 | 3 | All, routed | 14,209 | 1,049 | 1,350 | 1,355 | Passed |
| 0cb3b017 | 95105 | 5 | All, routed | 11,408 | 878 | 3,523 | 2,042 | **Late** |
| 0cb3b017 | 95106 | 3 | All | 9,252 | 786 | 1,932 | 1,752 | Passed |
| 207587ca | 95107 | 3 | All, routed | 9,450 | 1,478 | 4,145 | 3,012 | **Late** (3) |
| bd6ffca1 | 91001 | 3 | All | 10,372 | 1,858 | 3,570 | 3,120 | **Late;** status 1 (4) |
| bd6ffca1 | 91002 | 5 | | | | | | Stopped at once: it shared ports with 91001 |
| bd6ffca1 | 91003 | 5 | All | 7,584 | 2,417 | 4,208 | 4,680 | **Late;** status 1 (3, 4) |
| bd6ffca1 | 91004 | 3 | Pauses, cuts, commands | 16,129 | 1,577 | 3,178 | 3,818 | **Late** |
| bd6ffca1 | 91005 | 3 | Lost disks, members, commands | 14,074 | 2,132 | 3,225 | 3,356 | **Late,** a revocation too (2,522) |
| bd6ffca1 | 91006 | 5 | Lost disks, twins, cuts, commands | 14,979 | 2,321 | 3,319 | 3,632 | **Late,** a revocation too (2,129) |
| bd6ffca1 | 92008 | 3 | Cuts, commands, routed | 16,758 | 1,296 | 3,576 | 2,402 | **Late** |
| bd6ffca1 | 92009 | 3 | All, routed | 7,030 | 2,053 | 6,533 | 4,850 | **Late** |
| bd6ffca1 | 92010 | 3 | Pauses, `revoke`, routed | 8,814 | 654 | 1,127 | 1,133 | Passed |
| bd6ffca1 | 91011 | 7 | Kills, lost disks, members | 3,560 | 1,555 | 3,390 | 3,505 | **Late** |
| bd6ffca1 | 92012 | 3 | Pauses, cuts, routed | 9,150 | 794 | 1,632 | 1,006 | Passed |
| bd6ffca1 | 92013 | 5 | Cuts, lost disks, members, routed | 9,530 | 982 | 2,869 | 2,550 | **Late** |

1. `revoke` exited with 0 while a frozen embedder kept the code. A node had just been replaced, which fits the open case `client/revoke-forgets-a-silent-instance-at-a-restart`.
2. A new rule was wrong: it blamed four fetches to which the rig gives only 500 ms. The record was judged again, and the run was not repeated.
3. Some followers closed before a late entry came: 35 deliveries in 95103, after up to 3,627 ms, two in 95107, and two past 2.2 s in 91003.
4. The rig's audit asked for a revoked build. In 91001 an older checker also misread a purge.

The last tester judged all records again. It added the worst waits without the checker's 200 ms of slack, and six rules: a fetch brings only what was asked for;
no fetch fails while a majority is ready; no publish to a build that is never dropped stays unsaved through 10 s of one; an embedder's shared value has a maker;
a follower that outlives the faults has every entry, however busy the cores; and the final audit reaches every saved entry that was not retired.
From 95103 on, the audit asks every member for a fifth of the entries. It cannot read a build that ends revoked (up to 477 entries in a run).

## Upgrades to 0cb3b017

Three nodes of each release got `kill -9` under their own clients' load. The clients were ended, so that none could send again, and the new nodes opened the folders.
The code and claims of every saved entry were compared byte for byte: by name at each node, and in the packs of an old and a new client. No store was set aside.

| From | How | Saved | Whole | Slowest save, ms |
| --- | --- | --- | --- | --- |
| 47fac62 | `kill -9` | 2,511 | All | 595 |
| d6c36f9 | `kill -9` | 2,528 | All | 527 |
| e0f0cbc | `kill -9` | 2,509 | All | 391 |
| ad5bf258 | `kill -9` | 2,508 | All | 613 |
| 5a990681 | `kill -9` | 2,518 | All | 671 |
| 5a990681 | Rolling, while old and new clients save | 3,819 | All | 636 |
| 5a990681 | The same, to 207587ca | 4,336 | All | 389 |

## Not checked by these runs

- Claims before and after an install, but for one late class; their speed; the 200 ms of a start; 800 instances at once.
- The limits of requests, connections and packs; a disk with no room; `--accept-loss`; two nodes on one folder; finding the members from one address; the choice of a near node.
- Unconfirmed nodes, slow links, twins, quotas, clocks, deleted files and relays, except by their effect on saves and answers.
- Secrets and keys, but for a key's reach and rotation. Embedding, but for values, `save`, revocations and purges.
- Seeding, `await`, fingerprints, the launcher, AOT caches and the small runtime. On the stock JVM, only the outputs and revocations of one small service were checked.
- `--keep-last`, most of `expire` and `status`, `explain`, metrics, alerts, systemd, Kubernetes, Helm, the lab and all figures of speed.
- Names, pins and revocations across an upgrade.

# The independent check

The check was designed and run by a model that wrote none of the product, and repeated by a second one
that wrote neither the product nor the check. The promises and their
checks are in [fault-testing.md](../fault-testing.md). This file has the choices, every run, and what
went wrong.

## Choices

**Rules on a record, not a search for a linearization.** A build's entries are a set that only grows
between retirements, so "saved before the read began, hence in the answer" is the whole of it, and takes
one pass. No search was tried.

**Clients with one address.** The real client hedges, so a healthy node covers for a stale one. Of the
first failure's wrong answers, the earliest came from the fetcher that knew only the damaged node.

**Who says that a majority was reachable.** Asking the nodes would let them excuse themselves by saying
"not ready". An outage therefore needs a recorded fault; `/ready` only says when it ended.

**Deadlines apart from the rest.** The build's short run reports lateness and fails on all else. "A start
is never blocked" needs no clock: the nodes stay dead or paused until an instance has come and gone.

**The ambush.** With one minority fault at a time, every majority has a healthy copy, so a node that skips
its catch-up is hard to expose. The ambush builds a majority that lacks saved entries.

## Runs

Local runs were on 20 shared cores, and from 10b54b8 on 12, at a machine load of 18 to 120. "Default" is all steps of the
command. The harness was not yet committed for the first three.

| Product | Run | Result |
| --- | --- | --- |
| dcb21a8 | 3 nodes, seed 1, default | Passed |
| dcb21a8 | 5 nodes, seed 2, default | Passed |
| dcb21a8 | 7 nodes, seed 3, default | **Failed: finding 1** |
| 16c83f9 | `FaultsIT` | Passed, 84 s |
| 16c83f9 | 3 nodes, seed 4, `ambush_old` and 4 x `ambush_damaged` | **Failed: finding 2**, and the old disk as documented |
| 16c83f9 | 5 nodes, seed 5, 12 x `damaged_disk` | **Failed:** 4 of 518,353 deliveries late, at most 2,052 ms, as two nodes were killed one after the other |
| 16c83f9 | `cut-networks.sh`, 3 nodes | **Failed: finding 3** |
| before d7e088f | `FaultsIT`, in a whole build at load 120 | **Failed:** a rule went untested (see below) |
| 835f1da | 7 nodes, seed 3, default | Passed, with the same damage |
| 835f1da | seed 4, as above | **Failed:** 7 of 10,610 deliveries late, at most 2,144 ms, in the first 5 s. Each damage was noticed. |
| 835f1da | Virtual machines, 3, 5 and 7 nodes | **Failed, all three: finding 4.** With 7 nodes also finding 5. All else held. |
| d7e088f | `FaultsIT`'s options on two shared cores | Passed, 104 s |
| d7e088f | seed 4, as above | **Failed:** a paused node's process vanished (see below). No wrong answer. |
| f76839f | `cut-networks.sh`, 3 nodes | Passed; slowest feed 1,378 ms |
| f76839f | 5 nodes, seed 5, 12 x `damaged_disk` | Passed; slowest feed 1,186 ms |
| f76839f | seed 4, as above | Passed, the copied old disk included; slowest feed 251 ms |
| 10b54b8 | 3, 5 and 7 nodes, seeds 1, 2 and 3, default | Passed; slowest feeds 1,373, 537 and 1,736 ms |
| 10b54b8 | seed 4, as above; `cut-networks.sh`, 3 nodes | Passed; slowest feeds 229 and 920 ms |
| 2674960 | `faults record`, 3 nodes, two emptied in turn, one past the load's time | Passed; its packs took 69 ms at most |
| 52a5438 | 3, 5 and 7 nodes, seeds 1, 2 and 3; seed 4; `cut-networks.sh` | All passed; slowest feed 1,093 ms |
| 52a5438 | Virtual machines as at 835f1da: the same sizes, load and faults | All three passed; slowest feed 1,607 ms |
| 52a5438 | At the same time, a virtual machine for each node; 3, 5 and 7 nodes | All three passed; slowest feed 1,600 ms |
| 52a5438 | Control on those machines: 3 nodes whose fsync does nothing | Failed, as it must; see finding 6 |

## Findings

1. **A ready node had lost most of its entries, for good.** With its manifest cut short, RocksDB opened
   without the tables and replayed the newest log, which held the node's identity, its positions in its
   peers' logs and one commit mark. Nothing looked missing, so it never pulled again: 1,033 wrong
   "absent" answers, and 6,600 entries missing at the audit. Fixed in 42d37fe: the first commit's mark stays.
2. **A damaged write-ahead log passed for a whole disk.** Recovery stopped silently at 64 overwritten bytes.
   The node formed a majority with a stale peer, and both said "absent". Fixed in 42d37fe: the number of
   the last commit is also kept beside the store.
3. **A failover used up most of the 2 s.** A follower booted from a node that was cut off from its peers,
   and then waited there for a fixed second: 2,047 ms, for 9 of 132,919 deliveries. The recorder was not
   stalled. Half of the time was a slow boot on a starved machine, but other failovers took up to 1.47 s.
   Fixed in f76839f, which hedges sooner. Such a node still says 200 to `/ready`.
4. **A node that has just recovered is slow with its first pack.** Replacing a virtual machine took
   80 s, not the 35 s planned for, so the audit began before the new nodes ran: a mistake in the plan. They
   were ready for its last 4 to 7 s, and delivered no pack of a 7,000-entry build in that time (six cold
   JVMs on four cores). They answered every fetch by name, and `status` then showed equal counts on all
   nodes. 6adae49 made `/ready` wait for the packs, but listed the builds at the start, when a new disk has none.
   Reading it showed that, and 0736c16 fixed it. At 52a5438 the replaced machine passed its audit, 7 to 15 s after its
   nodes said ready, and their packs began to arrive within 0.6 s. The replacement took 38 s that time.
5. **A cold cluster missed the 2 s.** In the first 3 s of a new cluster, with 15 node JVMs on 10
   cores, 6 of 288,381 deliveries took up to 2,061 ms. The local miss of 2,144 ms was also at the start.
   Both predate f76839f, and no run has missed since. The slowest delivery since took 1,736 ms, so the margin on
   starved machines is thin, and one run on the virtual machines does not prove the miss gone.
6. **When every store is damaged at once, the nodes form a new cluster unasked.** In the control, power loss
   damaged the stores. Each node set its own aside, and they became ready with nothing, and said "absent". That takes disks
   that lie about syncs or a loss of all disks, so no promise is broken, and instances only start cold. But the table of faults says
   that nodes wait for an operator after the loss of a majority, and here they knew of the damage and did not. Fixed since: see [damaged-everywhere.md](../damaged-everywhere.md).

## Faults of the check itself

- On a starved machine the ambush's 8 s were over before its nodes had started, so even `ambush_old` found
  nothing. And when a majority went down, all publishers were often waiting already, so none began a publish
  in the outage. d7e088f starts the ambush's clock once the nodes listen, and adds a new publisher twice
  a second. No limit or seed changed.
- In one run a node's process vanished while it was stopped by SIGSTOP, in the second in which the shell that had
  put the run in the background ended. The product is not at fault. The run's process group was orphaned with a
  stopped member, which earns SIGHUP and SIGCONT. Ending the shell on purpose during an ambush gave the same
  picture: the paused node died without a line in its log, and the other JVMs lived. So did a stopped `sleep`
  beside a running one. Under `nohup` the node lived, and was woken early.
- The audit of outside nodes began at a fixed time, even if a node did not run yet (finding 4). Since 7a18e19 the
  load goes on until all say ready, within the 90 s that local nodes get, and the audit follows when the
  load has wound down, about 6 s later.

## Changes to tests, reviewed by the second model

| Change | Verdict |
| --- | --- |
| d7e088f, the ambush and the newcomers | Stricter. The 8 s now start later, so the stale majority is questioned for longer. Newcomers only add publishes, which every rule covers. No limit changed, and the schedule draws the same numbers from its seed. |
| f76839f, "excuse a starved client" | No test or rule is weaker. What it excuses is inside the client, which gives up later; the checker keeps its own clock and its 2 s. `PublishAttempt` still has its own fixed bound, on which "saved" rests. It adds one test, and shortens an untimed warm-up of a benchmark. |
| `MixedFleetIT` waits for the pack | It has waited since its first commit, a434c6a, so there is no earlier version to compare with. Waiting is weaker than not waiting would be on one point: the last instance shows that it takes the pack, not that it does so while requests race with it. Outputs lose nothing, as the 13 instances before it do race, with every answer checked. |
| 288a26c, the same test | No assertion is weaker. The wait got a limit of 30 s, and canaries run longer. It also turns off the host's C2 for these instances, so this test no longer sees that compiler; `lab faults` does. |
| d334c69, the fuzzer's oracle | As strict. The comparison is unchanged, and the flag only keeps a hot oracle behaving like a fresh JVM. Seeds 27010, 34551, 87299 and 95992 pass at 1195196, each alone. That shows the product right on them; a lone program does not heat the oracle. |

The second model's own change, 7a18e19, was reviewed by a model that did not write it, and found as strict.

## The 200 ms of a start

`lab bad-cache --runs 15` at 2674960, on one core of the shared machine at a load of 65. Cache-free, the first response
came after 305 ms (271-399) and the first code after 329 ms. Against the seven bad caches the medians were 95 to 128 ms
later for the response, and 91 to 120 ms for the code. The slowest single start took 579 ms, which is 274 ms past the
cache-free median and 180 ms past the slowest cache-free start. So the promise is shown for medians, not for each start.

At 52a5438, on a virtual machine of its own that was slower, cache-free took 420 ms (298-498). The medians were 145 to
188 ms later for the response, and 139 to 182 ms for the code. The slowest start took 1,063 ms, with a cache that died in
the middle of the pack. The delay is CPU time, so a core a little slower still would miss the 200 ms in the median too.

A wrong guess: that the delay grows with the build, since hashing shares the guest's core. With the class path padded
from 16 to 32 and 80 MB, a silent cache delayed the first answer of `replay` by 98, 51 and 67 ms (medians of five). The first
answer need not wait for the hash. The first code was not timed there.

## Not done

- With a machine for each node, most faults still hit a fixed minority together. One partition cut off two single nodes.
- Nothing times the 0.7 s in which a cut-off node refuses a read.

# The check after release 0.1.0

A third model, which had written none of the product, checked it again at 29ed61d, 86ca00a and 222a5f2, and repeated that at 2924262. It
then wrote the fixes of findings 7, 8 and 11 itself, and nobody else has reviewed those. All ran on one machine, on 24 to 26 of its 32 cores, which
others used too. The load is the machine's. There was no power loss and no second machine this time.

## What `lab faults` leaves out

Its rules are sound as far as they go. But its followers are never idle, its faults never overlap, and its entries are small. It has no quotas,
names, pins, reader keys or stock JVMs. It does not hold `/ready` against a node's answers, and a `retire` that fails breaks no rule.

A second recorder, which was not kept, covered these. It used the real client and commands. Each node of a minority drew its own fault, and one round
in five hit a majority or all. *Storm* drew kills, pauses, wiped and old disks, and kills during a recovery, with two builds of 300 kB entries at their quota of 60 MiB.
*Links* drew cuts both ways and one way, links of 20 kB/s, and a successor that served and died while its twin ran on. Instances of both runtimes
started one after another, some with a reader's key, and every answer was compared with plain `java`'s.

| Promise | Check |
| --- | --- |
| A saved entry survives, is never called absent, and stays away once retired | Each by name at each node, and in each node's pack |
| It can be had within 2 s | Fetches, and followers that are new, busy or idle |
| `/ready` means that reads work | A fetch at one node is answered within 3 s while that says 200 |
| A full build holds up no other, and its publishes go again | Within 5 s, and within 10 s of a `retire` |
| Names and pins survive, and the commands work with a majority | `pin`, `unpin` and `retire --dry-run` in a loop |

## Runs

| Commit | Run | Nodes | Load | Saved | Result |
| --- | --- | --- | --- | --- | --- |
| 29ed61d | `lab faults --seed 102` | 3 | 69-82 | 9,884 | Passed |
| 29ed61d | `--suite replication`, seeds 101 and 103 | 5, 3 | 46-113 | 12,927, 13,611 | Passed |
| 29ed61d | Storm | 5 | 65-108 | 8,435 | **Finding 10.** All else held. |
| 86ca00a | `cut-networks.sh`; links | 3 | 63-110 | 19,885, 14,223 | Passed |
| 222a5f2 | `--suite replication --seed 104` | 7 | 19-74 | 12,593 | Passed |
| 222a5f2 | Storm | 3 | 39-74 | 9,103 | **Finding 10.** All else held. |
| 222a5f2 | Links | 7 | 24-35 | 15,572 | Passed; slowest feed 1,394 ms |
| 2924262 | `lab faults`, seeds 201 and 203 | 7, 3 | 25-58 | 10,858, 8,480 | Passed; slowest feed 778 ms |
| 2924262 | `--suite replication --seed 202` | 5 | 45-47 | 12,530 | Passed |
| 2924262 | `cut-networks.sh` | 5 | 20-30 | 20,240 | Passed; slowest feed 952 ms |
| 2924262 | Storm, with the first one's seed | 5 | 30-58 | 10,023 | Passed; slowest pack 1,850 ms |
| 2924262 | Links | 3 | 19-30 | 17,655 | Passed; slowest feed 901 ms |
| d78333b with 3dc8a2d | `--suite replication --seed 204` | 7 | 17-41 | 8,648 | **Failed:** the three paused nodes died in the second in which the shell ended. It had been started without `setsid`; see above. |
| The same | The same seed, under `setsid` | 7 | 19-32 | 13,917 | Passed |
| The same | Links | 5 | 31-46 | 9,391 | Passed; slowest feed 1,943 ms |

Idle followers were also tried alone, with a publish right after a minority was paused, killed, cut off or slowed. At 86ca00a the last of 30 to 60
had it after 1.1 s at worst, and the last of 800 after 1.2 s. At 2924262 the last of 30 had it after 1.1 s.

The faults that had been reported against the release were tried again with their own inputs, through the command line. Those of outputs, secrets,
jars, stale plugins, memory, a pack of 195 MB, a pause across a `retire` and the release's data folders are gone. Not tried were a real container of 128 MB,
the disk that a compaction takes, a recorded publish, a `Receiver` that throws and the publishing of discarded code; tests cover the last four.

## Findings

7. **`retire` dropped a pinned build.** The pin was known to an absent node and to a disk that had been set back. The others served
   unconfirmed, and their `status` passed for complete. Fixed in 86ca00a: `retire`, `pin` and `unpin` need a confirmed majority. A `retire` that has
   begun, which can wait 4 s for a paused node, still misses a later pin.
8. **After one node was replaced, `--keep-last` kept arbitrary builds.** That node called them all just used, and the latest time counts. The first try
   passed by luck, and so did the first test. Fixed in 86ca00a.
9. **`fleetwarm java` ended 300 ms late** once it had run for 3 s, since the JVM waited for the thread that listens for `explain`. A seeder also logged a
   `NullPointerException` at its exit. Both were gone at 2924262.
10. **Open: a new follower can wait more than 2 s for the end of a large pack.** At 60 MB it took up to 4.7 s at a load of 65 to 108, and 2.6 s at 39 to 74, with the
    recorder never stalled. Fetches by name took 305 ms at most. The later pass had a quieter machine, and no fix. The guarantees now say so.
11. **Links that are thin only towards the followers.** Another model found this. A follower gave each thin node 1 s, then 2 s, with pauses. With three of seven
    at 20 kB/s an entry of 100 kB took 4.4 s. Since 3dc8a2d the nodes after the first get a glance. Two of five then cost up to 2.0 s, where they had cost 2.4. Three of
    seven still took over 2 s in four tries of six, and 2.3 s at worst. A shorter first wait would do, but could not be tried on a herd. Fixed since: see [slow-nodes.md](../slow-nodes.md).
12. **Open: 200 ms on the stock JVM with one core.** At 222a5f2 and a load of 20 to 26, the payments sample first answered after 1,592 ms on plain `java`, 1,782 with a dead cache
    and 1,846 with a silent one (medians of 11). With all cores the delays were 22 and 64 ms. The small runtime's were 67 to 86 ms in `lab bad-cache --runs 9`. Two of its 81
    starts were over 500 ms late, on a core that other runs used too.

## Changes to tests

| Change | Verdict |
| --- | --- |
| The simulation excuses unconfirmed reads after an old disk | **Was weaker** where the peers can expose the disk. e1afdf2 makes that case strict again, and 15,000 schedules pass. |
| Its other changes; `PublishAttemptTest`, `RunsTest`, `OldDiskTest`, `RecoveryTest` | As strict. No attempt has a deadline now, disks are restored in place, and the states that they expect still refuse reads that they must. |
| The excuses of `lab faults` | They apply only in steps that are new or were outside the promises. Slow links get 8 round trips, where the slowest fetch took 3.5. |
| `cut-networks.sh` has larger disks | As strict: the room above the reserve is the same, and the disks are still filled. |
| A full cache queues a publish, and no longer refuses it | Stricter: it must also be saved once there is room. |
| A flipped bit; the unannounced segment | As strict, given digests. `SealerTest` still flips every bit of an ordinary frame. |
| `LOOKUP_HANGS` no longer hangs | `NAME_SERVER_SILENT` does. No case hangs the JVM's own lookup any more, which is still the last resort. |
| `MixedFleetIT`, `ExplainIT` and the traps pass `--public` | As strict: without it they would have nothing to refuse. |
| `Upgrade` writes no join at a missing class | The fault is the harness's, but that shape is now unfuzzed. Three such joins gave `java`'s answers interpreted, compiled and warm. |
| `CrowdTest` gave way to `DraftsTest` and `TurnsTest`; `retire xyz` | As strict. |
| `CrowdSimulationTest` lets a herd converge in 70 s, not 30 | Weaker, on purpose: d9532e6 puts refining off. It is a limit of speed, with no fault. |

## Reader keys

Reading the design and its code found no way for a reader to publish, or to forge an answer or a segment. That is a model's review and no proof. A reader can
fetch an old build and so make it the last used, which changes what `--keep-last` spares; a pin is safe from that. Rotation with reader keys
worked on real nodes.

# The check after the move to C2's code

A fourth model, which had written none of the product, checked both runtimes at 82e0e5d to 1e4234f, and again at 823551b. It wrote the fixes of
findings 13 to 15 itself, and nobody else has reviewed those. Local runs had 8 cores of a machine at a load of 13 to 30. The virtual machines were AMD EPYC:
five of 2 cores with a node each, and three of 8 cores. Their speed drifted by a third within seconds, and their traffic went through tunnels.

## The promises, and what was held against each

| Promise | Record |
| --- | --- |
| Outputs are those of a cache-free run, after late loads and while nodes fail | Every answer of `lab faults` and `lab rollout`, and of `lab rollout java` against plain `java` |
| No entry crosses builds | The same, with two builds that differ in one literal |
| No entry goes in before its claims hold | Only by outputs, with odd settings and late plugins. `SafeguardsIT` and the fuzzers were not run. |
| Saved means a majority; it survives, is never called absent, and comes within 2 s | The [rules of `lab faults`](../fault-testing.md). Each publish of a JVM's seeder was fetched by name. |
| The same through the stock JVM's client | The same rules, with `SystemSockets` and `StubCrypto` put into the recording process ("system calls" below) |
| A slow or stalled minority costs a fetch or a follower about 0.2 s a node | A proxy before each node. A minority stalled after 1 byte to 1 MB, sent 20 kB/s or 20 B/s, hung up, or flipped a bit. |
| Nodes with no undamaged store wait for an operator | Seven kinds of damage to three nodes, then a restart, then `--accept-loss` |
| Released data folders open whole | 1,200 entries of up to 400 kB and a retired build, left by `kill -9`; each by routine and in the pack, at each node |
| A bad cache costs a start 200 ms, and an exit as much | Alternating starts on one core |
| A cache that comes back is used, and `status` counts the warm | Three JVMs started against stalled nodes, and later lost a minority |

The proxy and the scripts of the last five rows were not kept.

## Runs

| Commit | Run | Nodes | Saved | Slowest fetch, feed (ms) | Result |
| --- | --- | --- | --- | --- | --- |
| 82e0e5d | `lab faults --seed 301` | 3 | 12,434 | 200, 478 | Passed |
| 82e0e5d | `--seed 302 --suite replication` | 5 | 13,288 | 2,837, 2,209 | Passed |
| 82e0e5d | Virtual machines | 5 | 35,225 | 522, 1,833 | Passed |
| 82e0e5d | Beside it, `rollout java` of payments in two builds | 5 | 4,576 | | 8.3 million answers right, no publish lost |
| 82e0e5d | A rolling upgrade from d6c36f9, under that release's recorder | 3 | 4,164 | 242, 303 | Passed |
| 4b0f547 | The simulation, `-Dseed=500000 -Dschedules=20000` | 3 to 7 | 943,526 | | Passed |
| 2cfbb97 | `lab faults`, seed 303, and 304 with `replication` | 7 | 16,550; 14,172 | 517, 893; 2,816, 2,318 | Passed |
| 2cfbb97 | System calls: seed 306, and 305 with `replication` | 3; 5 | 9,335; 15,308 | 129, 246; 2,804, 2,176 | Passed |
| 2cfbb97 | `lab faults record` through the proxies, twice | 5 | 9,849 in the first | 234, 867; 184, 817 | Passed |
| 2cfbb97 | `lab rollout`, 24 at once, as one node died and one paused | 5 | | | 12.9 million answers right |
| 2cfbb97 | `rollout java` of shop, with 60 s for its seeder | 5 | | | Did not begin: too short for `await`, a mistake in the plan |
| 2cfbb97, 1e4234f, 823551b | `lab herd followers --real 200 --light 0 --kill 2` | 5 | | Feed: up to 5,730 | **Finding 16** |
| 1e4234f | `cut-networks.sh` | 3 | 19,736 | 144, 929 | Passed |
| 823551b | `lab faults --seed 401` | 5 | 15,542 | 481, 1,129 | Passed |
| 823551b | System calls: `--seed 402 --suite replication` | 3 | 13,148 | 2,846, 1,948 | Passed |
| 823551b | `lab faults record` through the proxies | 3 | 11,269 | 106, 891 | Passed |
| 823551b | The old folders, the rolling upgrade and the damaged stores again | 3 | | | As before |
| 823551b | Virtual machines: two recorders, the second with system calls | 5 | 14,764; 14,971 | 329, 1,250; 326, 1,432 | Passed |
| 823551b | Beside them, `rollout java` of shop in two builds | 5 | | | No verdict: its 16 instances ran, but a cache-free twin did not listen in the 20 s that the plan gave it |
| 823551b | A shorter one with 50 s for the twins, through a partition and power loss of all | 5 | 5,161 | | 203,345 answers right, no publish lost |

`replication` has round trips of 800 ms, which lengthen its deadlines. On the virtual machines the nodes met power loss of two and of all, partitions both ways and one way,
a split with no majority, a minority at 1 Mbit/s or with 250 ms and 15% loss, pauses, and two lost disks.

Behind the proxies, 216 starts of payments gave plain `java`'s answers. On a machine of its own the 8 MB pack came within 0.73 s with healthy nodes, and within 0.86 s with two
bad ones of five; a fetch of 300 kB took 0.53 s at most. Folders of 47fac62 and d6c36f9 opened whole, and d6c36f9 opened its folder again afterwards.
`ReleasedFolderTest` had no folder of d6c36f9, and now has.

## The 200 ms

Time to the first answer on one core, in ms, as median and p99. The kinds alternate in random order. The cache is three addresses on loopback.

| | Plain `java` | Plain again | Dead cache | Silent | Cut off |
| --- | --- | --- | --- | --- | --- |
| A service that does nothing, 823551b, 300 starts each | 83, 113 | 82, 114 | 142, 214 | 142, 210 | 143, 207 |
| Payments, 82e0e5d, 104 each, four at once | 2,414, 2,978 | 2,422, 3,002 | 2,518, 3,196 | 2,493, 2,978 | 2,452, 3,004 |
| Payments, 1e4234f, 260 each, on five machines | 2,198, 3,061 | 2,174, 3,032 | 2,263, 3,532 | 2,241, 3,190 | 2,213, 3,312 |

For the empty service the promise holds at the p99: none of 900 starts was more than 133 ms later than the plain one of its round. For payments it holds in the median, and
**is not shown at the p99**, which was 129 to 471 ms later in the larger run. Two plain starts of one round differ by 517 ms at the p99, so these machines cannot settle it. But the
slowest starts all had a bad cache, and no cause was found. They came in about seven bursts, which chance would put on those kinds about once in thirty.

The small runtime's first answer, by `lab bad-cache` with full Lanternpay, was 119 to 235 ms later in the median on one machine (2cfbb97, 15 runs), where a cache that dies in the pack **missed**.
On another it was 42 to 81 ms later (1e4234f, 30 runs), with a p99 up to 305 ms later. Side by side, d6c36f9 took 455 to 541 ms and 1e4234f 445 to 543, so that is not new.

An instance raises the JVM's compile thresholds while entries arrive, so I expected a slow cache to starve it. It does not. At 2cfbb97, 40,000 answers on one core took 34 to 35 s on plain `java`; with all
nodes at 20, 100, 300, 600 and 1,500 kB/s they took 33, 34, 18, 11 and 10 s (medians of five). Against nodes that answer 20 ms to 1 s late, a JVM's exit took 84 to 220 ms in the median, and plain `java`'s 31.
At 823551b the slowest of 40 such exits took 217 ms against 26, and the small runtime's, with a few publishes pending, 179 against 4.

## Findings

13. **`inspect` with a wrong key said "no answer in time".** A tool tries again until its time is up. When the last try began with a few milliseconds left, its timeout replaced the
    cause. That was the flaky `ExplainIT`. Fixed in dede04d.
14. **A short run said nothing of a missing key.** The client's thread read the key after hashing the build, and the exit did not wait. That was the flaky `CommandLineIT`; a slow hash
    shows it every time. Fixed in 4b0f547.
15. **A node logged that a chunk "is gone",** a second after a `retire`. The disk drops the build just before the shelf shows the new epoch. Nothing was lost. Fixed in 52100da.
16. **Open: followers that lose their node can miss the 2 s.** With 200 of them on four cores the slowest delivery took 3.5 to 5.7 s in four runs, and 1.9 and 3.6 s at d6c36f9. With 50 it took 1.4 s.
    Each reads the whole build again from its new node. A trace showed no timeout and no move between nodes, so the time seems to be the followers' CPU. A lone boot costs the same in both
    releases (27 to 31 ms), but six runs do not rule out a loss. The guarantees now name the case. On the same four cores, the first seconds of a new
    build took up to 4.2 s with no fault at all, with the nodes' cores full.
17. **With every `store` folder deleted, the nodes form an empty cluster,** although their lock files remain. A first start that crashed can leave the same, so the guarantees now count it as an emptied folder.
    Damaged tables, logs, manifests, a missing `CURRENT` and files cut to nothing all made them wait, also across a restart.

## Changes to tests since d6c36f9

Read up to 2295dc9. The rules, limits and seeds of `lab faults`, `FaultsIT`, `cut-networks.sh` and the simulation are unchanged.

| Change | Verdict |
| --- | --- |
| `SegmentTimeoutTest` gave way to `SlowNodesTest` | Stricter for thin links, on real sockets. **Weaker for a stall:** the old bound was 1.5 s for a minority, and a stalled node must now only be left before its timeout of 3 s. The proxies above timed it. |
| `BadCache` trickles through the shared pipe; `MixedFleetIT` has another HTTP client | As strict: still one byte every 50 ms |
| `WarmStartIT` allows "starting cold" | As strict: only where nothing may be installed |
| The JVM's fuzzer excuses a call through a lost interface | **Weaker** for cached code, in programs whose seeder did the same; stricter in that it goes on after that request. The guarantees now have that limit. |
| `ChangedInterfaceIT` | **Weaker:** it shows that such an entry stays out of a changed build, and no longer that cached code throws. |
| `OrdinaryJavaIT` | Stricter in naming what may stay cold. Weaker in that code must have gone in, but need not stay. |
| `SafeguardsIT`, `OtherMachineIT` | Rewritten for other claims; only their cases were compared. Dropped relocations have moved to `PatchesIT`. |
| `UnclaimedIT` lost its case of `--add-opens` | That option has left the fingerprint; `ExportsIT` tests an export instead. |
| The protocol's, `FollowTest`, `PipelineTest` | As strict, or stricter |

## Not done

- Secrets, the `await` of two applications, quotas, key rotation, pins and wrong clocks.
- Herds of stock JVMs beyond seven at a time, G1, and faults while a WAR is redeployed.
- A steady feed of entries that an instance cannot use, which would keep its thresholds up.
- The small runtime with a large flush pending at its exit, and the times in which `/ready` and a cut-off node react.

# The check with services' keys

By a model that wrote none of the nodes, the protocol or the client, after packs came to need a majority, stores to be checked before each acknowledgement, and keys to belong to services.
It used `faults/lib/cluster` on one machine.

## The promises, and what holds the record to them

The numbers are those in `check.py`, which first tries its rules on doctored records.

| Promise | Source | Rule |
| --- | --- | --- |
| Outputs are those of a cache-free run, and no start fails | The brief | B1: both runtimes against plain `java`, with the fleet's, a service's and its reader's key |
| No entry reaches another build, and none changes | The brief | B2, C2. Four builds have the same code, three of them in services. |
| Saved means a majority, and a majority is enough | The brief | B5, C12/C13 |
| A saved entry survives any minority, and is never called absent | The brief | B6, C7; at the end each is fetched from each node |
| It can be had within 2 s | The brief | B7, for fetches and followers |
| A herd gets its pack while nodes fail | The brief | B11, with 60 at once |
| A poll, and now a whole pack, has all that was saved before it | guarantees.md | C4/C7 |
| A minority answers nothing, and now gives no pack | guarantees.md | C12 |
| Unconfirmed nodes call nothing absent or whole, and confirmed ones no pack partial | guarantees.md | C10, C8 |
| Nothing of a retired build comes back, now not in a pack either | guarantees.md | O9, also where a service's key retires |
| A retire needs every member, and spares pins, other services and a service's only build | guarantees.md, keys.md | O11, and B6 beside such commands |
| A key reads, lists, publishes and retires only in its service, and a reader changes nothing | keys.md | S10, S2: raw requests with every kind of derived key, to single nodes |
| `/ready` is true | guarantees.md | C6 |
| Twins, and full, failing or damaged disks, show themselves; a node stays under 1 GB | guarantees.md | C15 to C24 |
| A node mends its log, manifest and `CURRENT`, and is not ready without a table | guarantees.md | The new faults `lost_files` and `lost_tables` (C26) |

Not checked here: the 200 ms of a start, services' quotas, key rotation, wrong clocks, a rolling upgrade, and herds of 800.

## Runs

The load now has five busy builds where it had three. "All" is 22 faults. "Seven" are those in which the second run was late, less `lost_tables`.
No run lost or changed an entry, gave a wrong output, served a retired build, or served a wrong key. The table shows the 2 s.

| Product | Nodes, seed, faults | Cores, machine's load | Saved | Slowest fetch and feed, ms | The 2 s |
| --- | --- | --- | --- | --- | --- |
| 52b5d16 | 3, 301, all | 3, up to 138 | 51,607 | 1,087 and 2,972 | **Failed** for two followers, on thin links |
| 89c7010 | 5, 302, all | 3, about 60 | 48,585 | 2,614 and 4,944 | **Failed** for two fetches and 15 followers, in eight faults |
| ad5bf258, with its own lighter load | 5, 302, seven | 3, about 60 | 9,430 | 1,683 and 2,510 | **Failed** in two faults |
| 89c7010, with that load | 5, 302, seven | 3, about 60 | 10,764 | 1,369 and 2,228 | **Failed** in one |
| 3f5839f | 5, 302, seven and failing disks | 3, up to 107 | 17,261 | 2,492 and 6,083 | **Failed** in four |
| a5f0b50 | 3, 301, all | 7, about 37 | 49,653 | 502 and 1,331 | Held |
| a5f0b50 | 5, 302, all | 9, about 37 | 46,098 | 389 and 1,373 | Held, but **C26 failed** on two nodes |
| b4a5bb3, after the last fixes | 3, 301, all | 7, about 19 | 46,846 | 374 and 1,317 | Held; passed |
| b4a5bb3 | 5, 302, all | 9, about 19 | 45,807 | 630 and 1,151 | Held; passed |

Half of the requests with a wrong key were refused in words. The other half got no sealed answer, and the record does not say why. About 780 with a right key were served in each of the last runs.

## A rule that was wrong

C26 first demanded that a node be unready 3 s after its tables were deleted. Three retires fell into that fault, and their compactions write new tables from the open ones.
A single node did that five times of five: unready, ready after a retire, and whole at its next start. The rule is now that a node is ready just if its next start finds the store whole.
The model that wrote the store, and not this rule, found it as strict. At its request the fault now first removes any earlier `damaged` folder; only that fault was run again.

## Why answers were late

Most late answers came during a herd, while even healthy nodes took hundreds of milliseconds. The control did not show that, because it does not go through the proxies, which are one thread.
The record now has their lag, which excuses nothing. In four of the fifth run's five examples they lagged for 1.9 to 2.1 s of the wait, and in one for 0.3 s.
With a thin node and no herd, the slowest of 90 followers took 671 ms.

# The check after the election and `revoke`

By a model that wrote none of the product or the record. Since the last check, reads came to wait only for their own build, and the nodes' pulls changed. The commit mark got a twin, and shared editions, `revoke`, the election of seeders and the choice of a near node are new.
`faults/lib/cluster` is unchanged, and so are its seeds. Each run was made once.

| Product | Nodes, seed, faults | Cores, machine's load | Saved | Fetches | Slowest fetch and feed, ms | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 3a200831 | 5, 302, all 22 | 8, about 54 | 53,000 | 299,169 | 462 and 1,492 | Passed |
| 3a200831 | 3, 301, all 22 | 8, about 38 | 47,559 | 175,854 | 237 and 1,354 | Passed |

Together they had 83 retires, 720 boots in herds, and 104 small and 103 stock instances, all with plain `java`'s output. The slowest boots took 6.1 and 5.9 s; the record sets no limit of 2 s for a boot.
Other trials shared those cores at a lower priority. Later commits were not checked. Up to 60b423f6 they leave the nodes, the protocol and the client as they were, but change the agent.

## What is promised now, and what this record does not check

[The table above](#the-promises-and-what-holds-the-record-to-them) still lists what it checks. Other tests cover parts of the right-hand column, but not under this load and these faults.

| Promise | Source | Not checked here |
| --- | --- | --- |
| Outputs are those of plain `java`, after late loads and while nodes fail | The brief | Only generated Lanternpay runs, with the serial collector. No AOT cache, threads or framework. |
| No entry goes into another build, or in before its claims hold; code goes out before a lost bet shows | The brief | Claims show only through outputs. No install is matched with its claims. |
| Saved means a majority, survives a minority, and can be had in 2 s | The brief | 7 nodes, and real power loss |
| A bad cache never blocks or fails a start, and costs it 200 ms at most | The brief | The 200 ms. Starts are not timed. |
| Checking claims is much cheaper than compiling; herds of 800 | The brief | Neither. Herds have 60 clients, which are no JVMs. |
| No private value is published | guarantees.md | All of it |
| **After `revoke`, no whole pack or poll has that code, and instances drop it within 2 s** | guarantees.md | **All of it:** the load never revokes or lifts. `cluster/bad-code-stays-in-running-instances` has crashes of nodes, but no partition and no limit of 2 s. |
| **Nodes choose two seeders, and replace a lost one** | deploys.md | **All of it:** its JVMs use `--seed`, and never `--auto-seed`. |
| A JVM reads from a near node | The runbook | Which node is chosen. The JVMs' outputs are checked, whichever it is. |
| A node mends a lost `last-commit` | guarantees.md | No fault aims at it or at `twin-mark`. `lost_files` takes the log, the manifest or `CURRENT`. |
| Polls, whole packs and fetches have all that was saved, and nothing retired | guarantees.md | Checked for five busy builds, which exercises the waits by build and the shared editions. That one build does not delay another is held only to the 2 s. |
| No `retire` drops what is pinned or saved later | guarantees.md | `expire`, `unpin`, a pin that races a retire, and replayed requests |
| Keys reach only their service | guarantees.md | Rotation, forged code from a reader, a node of another cluster, and `revoke` with a wrong key |
| A slow node is left after about 0.2 s | guarantees.md | Held only to the 2 s |
| A node's limits, four variants in a pack, and the system calls it makes | guarantees.md | All but its memory and full disks |
| Wrong clocks, a lost majority of disks, and folders of earlier releases | guarantees.md, the runbook | Clocks, `--accept-loss` and upgrades |

The two rows in bold are the largest gap. A revoker and a rule like O9 would close the first.

# The check with revocations, seeders, expiry, relays and members

By a model that had written none of those features, nor the record. Before it ran the check it did change expiry, the purge, the relay and the feed, so for those it is not independent. Another model read the changes to the record, and found it as strict.
The earlier load, faults, limits and seeds are unchanged. `operations.py` adds to them, and `features.py` has a doctored record that each new rule must catch.

| Promise | Source | Rule |
| --- | --- | --- |
| After `revoke`, no whole pack has that code, through a relay either, and followers hear within 2 s | guarantees.md | K1, B7 |
| A revocation needs a majority, a lift ends it, and a purge lets none of the code out | The runbook | K0, K3, K2, O9 |
| Two instances seed, or a few more in a fault, and one that quits or falls silent is replaced | deploys.md | E2 (two for each node at most), E1 |
| No reader seeds, nor a start after a seeder has finished | deploys.md | E3 |
| `expire` spares what is pinned, running, newest, or attached to those | The runbook | X1, and B6 for their entries |
| A dead or frozen relay costs only time | The runbook | Its followers are held to C2, O9, C4 and B7 |
| No reader, other service or other fleet revokes, pins or seeds | keys.md | S11 |
| A key works during a rotation, and not after it | The runbook | S12, in the fault `rotation` |
| Members change without a loss, and a removed node serves nothing | The runbook | All rules, M1 and C12, in the fault `new_members` |
| A bad cache delays a start by 200 ms at most | The brief | B8: pairs with plain `java`, less their waits for a core. CI does not run this record. |
| All of that with many builds | | 300 more, which is more than a node keeps packs for |

Not checked: that a JVM drops running frames, real JVMs as chosen seeders, a forging relay, quotas, wrong clocks and upgrades.

## Runs

| Nodes, seed, faults | Cores | Fetches, and the share during faults | Slowest fetch, feed, revocation and start, ms | Result |
| --- | --- | --- | --- | --- |
| 3, 301, five with `rotation` | 4, crowded | 209,844; 26% | 1,612; 2,787; 1,761; 162 | **Failed: E1 twice,** and 60 late deliveries |
| 3, 301, `new_members` | 4, beside other tests | 39,593; 44% | 8,005; 14,101; 2,824; 81 | **Failed:** `members add` gave up after two minutes |
| The same | 4 | 86,331; 32% | 3,492; 3,179; 1,733; 123 | **Failed:** late, but nothing wrong |
| 5, 302, nine | 10 | 259,295; 54% | 958; 1,355; 1,063; 73 | Passed |
| 3, 301, eight others | 9 | 158,860; 57% | 410; 1,244; 484; 101 | Passed |
| 3, 301, `kill power_cut calm new_members` | 9 | 196,544; 23% | 1,942; 1,912; 864; 81 | Passed, with a thin margin |
| 3, 301, the five that were left | 4 | 145,529; 51% | 1,033; 1,858; 512; 116 | Passed |

No run lost or changed an entry, or gave a wrong output. E1 was [a bug](../choosing-seeders.md#a-seeder-that-was-lost-during-a-restart), and is fixed.
In the second run the proxies lagged by one to two seconds throughout, and the rig gave a wiped founder the new list of peers. After it, the proxies told clients from nodes more cheaply, and founders kept their list. That set-up passes without load, so the cause is not proven.
In the examples of the other two failures the proxies, which are one thread, lagged for nearly all of each late wait. The sixth run repeats those faults on more cores, so it does not clear the product of being late on four.

No run had all 25 faults. `rotation` was only in the first.

# The check with all 25 faults

By a model that wrote none of the product or the record. `new_members` is again as it was first written: a founder that loses its disk restarts with the longer list of peers.
No limit, load or seed changed. The promises, their rules and what is not checked are as in the section above.

All runs had nine cores of a busy machine. Builds and tests shared one or two of those during the first four.

| Product | Nodes, seed, faults | Saved | Fetches | Slowest fetch, feed, revocation and start, ms | Result |
| --- | --- | --- | --- | --- | --- |
| bb0f111d | 3, 301, all | 84,255 | 653,162 | 870; 1,363; 291; 76 | Passed |
| bb0f111d | 5, 302, all | 104,363 | 1,140,748 | 1,349; 2,388; 864; 96 | **Failed:** a founder was not ready in 90 s, which cut `new_members` short; 6 late deliveries |
| bb0f111d | 5, 302, `calm new_members`, under a profiler and beside a whole build | 28,634 | 316,535 | 1,632; 4,942; 317; 83 | **Failed:** 587 late deliveries |
| Nearly 0df137aa | 5, 302, all | 91,046 | 951,570 | 2,381; 3,406; 1,398; 106 | **Failed:** a late fetch, and 8,791 late deliveries |
| The same | 3, 301, all | | | | Stopped in its first minute, to make room for the next |
| The same, with a patched rig | 5, 302, all | 95,981 | 1,059,900 | 1,788; 2,529; 800; 119 | **Failed:** 21,803 late deliveries |

No run lost or changed an entry, gave a wrong output, or served a wrong key, a retired build or revoked code. Every breach was in `new_members`. The other 24 faults, `rotation` among them, held in all four whole runs.
The counts of fetches include the audits.

**The wiped founder** ignored its peers until the first newcomer had been added: for 16 s with three nodes, and 63 s with five. It then recovered in 26 s, one second too late. Since the fix it begins within a second, and both newcomers were added after 17 s in place of 67.

**The late answers are open.** The 8,791 belong to three followers, all in the five seconds after the members became seven, when boots took up to 3.4 s. Each entry that a late boot owes counts once.
The proxies lagged for at least 78% of each of those waits, and for 54% of the whole fault.

A wrong guess: that this lag is the proxies' search for the caller of each new connection between peers. That was 43% of their thread in the third run, where the ignored founder probably caused many.
[Searching in another process](../patches/callers-found-outside-the-proxies.patch) left the lag at 53%, so it was not kept. Three nodes copy the whole store through that one thread during this fault.
Proxies in several processes would tell the rig's delay from the product's. Until then the product is not cleared.

# The check with the proxies apart

By a model that wrote none of the product. It changed the rig three times, as below, but no limit, load or seed. Other models read each change, and found it as strict. [Its review](batched-pulls-and-changed-tests.md) covers the code and tests since bb0f111d.

The promises are those of the tables above, as the rewritten manual has lost none. These are new, and the record does not check them: code under ZGC and on JDK 21, inherited profiles, and the count of plain starts.

## Runs

All had nine cores of a machine whose load was mostly near 100. Other trials shared them during parts of each run but the second. No failed run was repeated without a change, except for the one with probes.

| Product | Rig | Nodes, seed, faults | Saved | Fetches | Slowest fetch, feed, revocation and start, ms | Result |
| --- | --- | --- | --- | --- | --- | --- |
| cf1af8cf | f2ddc02f | 3, 301, four | 14,598 | 107,608 | 483; 1,115; 160; 92 | Passed |
| 83b3dbd8 | f2ddc02f | 5, 302, all | 97,574 | 1,177,150 | 4,178; 5,540; 734; 111 | **Failed:** 7 late fetches and 71,379 late deliveries in `new_members`, and C19 once |
| 83b3dbd8 | The same with probes, beside other trials | 5, 302, `calm new_members` | 21,439 | 201,810 | 8,201; 8,309; 1,833; 113 | **Failed:** 54 late fetches and 63,393 late deliveries |
| 83b3dbd8 | 91e1c232 | 5, 302, all | 110,219 | 1,199,604 | 1,240; 1,556; 879; 123 | The 2 s held. **Failed: C18 once** |
| ed1c372d, after the last fixes | a5142b9a | 3, 301, all | 92,672 | 695,354 | 683; 1,288; 1,221; 123 | The 2 s held. **Failed: C26 once** |

No run lost or changed an entry, gave a wrong output, or served a wrong key, a retired build or revoked code.

## Why `new_members` was late

**It was not the proxies.** With five processes for each member (f2ddc02f), none lagged for more than 53 ms at a time in that fault, and answers were later than before. Delays, rates and cuts measured the same on both rigs.

**It was not the nodes,** though that was the next wrong guess. While the library's fetches took 4.2 s, single requests through the same proxies took at most 449 ms.

**It was the start of threads in the one JVM that has all the clients.** At each step of a change, every follower and publisher asks every address for the members, with a thread for each. That made about 1,300 threads in 4 s.
A JVM starts one thread at a time, and each must first get a core, of which 98% were busy. A probe's `Thread.start` took 2.7 s, and 179 of 195 samples of slow fetches were inside `Thread.start0`.
Since 91e1c232 that JVM has two of the cores to itself, which leaves the nodes fewer.

A real instance has one client, so it starts about 20 threads for a step. But a whole fleet still connects to every node at once then, and no test has changed members under thousands of followers.

## A fault that missed

`damage` overwrote the store's largest file, and a node then started without setting the store aside. It had been killed 1.2 s after a retire.
A lone node that was killed in such a compaction did the same: its largest file was an output that no manifest named yet, the start deleted it, and all 1,500 entries were whole.
The failed run's file was not noted, so that is the likely cause and not a proven one. That node passed the audits. Since a5142b9a the fault takes the largest file that the store uses, and the lone node then set its store aside.

## A node that did not exit

This is the product's, and open. In `failing_disks`, a node logged "stopping: a write failed" within 10 ms, after which it only calls `Runtime.halt`. Four seconds later its process was still there, and `/ready` timed out. Nothing was lost.
A guess, not tried: the exit waits for a thread of RocksDB's, which waits to tell the halted JVM's listener of the same failure. That would last for good, and leaving through `_exit` would cure it.

## A node that exited needlessly

This is the product's too, and [is fixed](../bugs/node-exits-after-lost-tables.md). In `lost_tables`, a retire's compaction wrote new tables from the deleted ones, and the node became ready. 2 ms later it stopped, because its upkeep had asked for the size of a deleted table.
Its next start found the store whole, so nothing was lost. But the manual says that such a node stays up, so that its peers can recover from its open tables. It was not tried whether it can stop in this way while it still lacks some. By a reading of `RocksDisk` it cannot, since such a failure is held back until no file is lacking.

## Earlier releases

`ReleasedFolderTest` opens only the stores of small fixtures, and `rolling-upgrade-under-load` has one busy build, so it hardly meets batches of several. These trials had real nodes and 16 busy builds. Each save was fetched at once, and at the end read in every node's pack. Their scripts were not kept.

| Trial | Saved | Lacking or wrong |
| --- | --- | --- |
| Three nodes of 47fac62, d6c36f9, e0f0cbc and ad5bf258 get `kill -9` under their own clients' load, and ed1c372d opens their folders | 1,734; 1,911; 1,726; 1,761 | None |
| A rolling upgrade from ad5bf258 under old and new clients, with a rollback of one node and two emptied disks. Three nodes go to cf1af8cf, and five to 83b3dbd8. | 10,552 and 21,238 | None; slowest fetches 228 and 716 ms |

The first trial's script failed twice by its own mistakes. It had a wrong path, and then expected clients of 47fac62 to publish to new nodes, which the changelog rules out.

## The demo

`./fleetwarm demo` passed in a fresh clone of ed1c372d, beside the three nodes' run. It took 6 minutes and 52 s with its builds, and every answer matched plain `java`'s.
