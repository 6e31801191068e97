# The independent check

The check was designed and run by a model that wrote none of the product, and repeated by a second one
that wrote neither the product nor the check. The promises and their
checks are in [fault-testing.md](fault-testing.md). This file has the choices, every run, and what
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
   that nodes wait for an operator after the loss of a majority, and here they knew of the damage and did not. Fixed since: see [damaged-everywhere.md](damaged-everywhere.md).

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
    seven still took over 2 s in four tries of six, and 2.3 s at worst. A shorter first wait would do, but could not be tried on a herd. Fixed since: see [slow-nodes.md](slow-nodes.md).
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
