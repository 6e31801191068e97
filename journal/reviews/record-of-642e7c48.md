# The record of 642e7c48

A model wrote this, and ran the tests. It wrote none of the product's code.

**No record lost, changed or revived an entry, pin, name or revocation.** Nodes, proxies and clients shared six cores. A few answers took over 2 s, all on cores that were over 85% busy, so these runs do not show the deadline under such load. Reading found two bugs, and each has a case.

## Records

The rig is an earlier model tester's, with its checker, which first catches doctored records. It has publishers, fetchers, followers, a relay, and overlapping `pin`, `unpin`, `retire`, `expire`, `revoke` and `reseed`. All runs but the first had timed starts beside plain `java`, and keys that were derived from two fleet keys. Further additions were:

- **U:** the nodes begin on 160ad050, and are upgraded one at a time amid the faults. One group of clients stays on that release.
- **K:** the key is rotated by the manual's steps, there and back, amid the faults.
- **H:** herds of so many library clients start at once, and each must get all 3,000 routines.

Wait is the longest for a fetch, pack or feed beside a ready majority, without the herds. Majority is for how long there was an undisturbed one.

| Seed | Commit | Nodes | s | Faults | With | Saved | Majority | Wait | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | 642e7c48 | 3 | 180 | all | | 18,758 | 163 s | 2.8 s | 8 late on busy cores |
| 7102 | 642e7c48 | 3 | 240 | all | U K H150 | 26,050 | 155 s | 1.2 s | passed, once the rig was mended |
| 7103 | 642e7c48 | 5 | 240 | kills, pauses, cuts, disks, members | U K | 19,002 | 69 s | 2.5 s | 1 late on busy cores; two more reports, below |
| 7104 | 642e7c48 | 5 | 130 | kills, power cuts, pauses | H800 | 15,449 | 105 s | 3.0 s | 7 late on busy cores |
| 7105 | 3e3a54b0 | 3 | 240 | pauses, cuts, disks | U K H100 | 27,247 | 92 s | 1.0 s | passed, but for two late `/ready` just after a disk hung |
| 7106 | 3e3a54b0 | 5 | 220 | lost and old disks, twins, kills, clocks, floods; a real disk | K | 54,493 | 118 s | 1.7 s | passed |
| 7107 | d66738fd | 3 | 200 | kills, cuts, lost and old disks | U K | 25,081 | 77 s | 1.3 s | passed |

Runs 7102 and 7103 first failed, as the added jobs wrote their notes in a wrong form. The record of 7102 passed when those were corrected. In 7103 the checker also reported a cold start and a revocation that nobody had asked for. The first came from the rig, which changed the instances' launcher, and so their build, at the upgrade. In the second, a `revoke NAME` had exited with 1 and still taken effect, and the rig did not know the names of real builds. Both were mended for the later runs. Only one step of a rotation ended in 7103.

- **Herds.** All 4,500 starts got a pack, and no whole pack lacked a routine. In herds of 800 the median took 1.5 s and the last 14.6 s. Each herd was one JVM on the nodes' cores.
- **The 200 ms.** Of 326 timed starts, 208 met no undisturbed majority. The medians were 27 to 50 ms after plain `java`. Two were later than 200 ms, at 279 and 456 ms, both in 7103, whose cores were over 85% busy for 72% of the time. Their build had no code.
- **Real instances** printed what plain `java` did in about 3,600 comparisons, also after a late class. In 42 more starts that class came first. No refusal was counted in those that were looked at, so they show right outputs, but not that a claim was refused.

## Found

Each went wrong three times of three, and its controls passed.

- `client/stalled-log-hides-a-revocation`
- `cluster/upgrade-ends-a-revocation-by-name`. It passes at d66738fd.

## Other trials, once each, at 642e7c48

- **Entries at the limits** came whole by feed, pack and both kinds of fetch, also from a refilled node, and after `kill -9` of all. They had 2 MiB of code, 8 MiB of chunks, 16,384 parts, nearly 32 MiB of claims, names of 4,096 characters, unpaired surrogates, and empty code and parts. One build had 135,000 routines, and one routine 18,000 variants. An entry with one byte of code or one part too many was refused alone. No node took over 482 MB.
- Long heads got 400, a long body 413, and no length 411. A stalled body was closed after 3 s, and a silent connection after 10 s.
- Two of three nodes were each started and killed 35 times while alone. All were confirmed within 2 s of the third's start, and each gave the last entry.
- All nodes were paused for 70 s. They were ready and saved 3 s later.
- `faults/lib/start-delay` ran 21 rounds on a crowded machine. On one core, a dead or silent cache cost 21 and 39 ms in the median. One that died in the pack cost 135 ms, and 470 at most, which is a known issue. Plain `java` differed from itself by up to 128 ms.

## Promises

**Checked:** B1 B6 B9 B11; C2-C4 C7 C9 C11 C12 C18 C19 C22 C26 C30; S14; O9-O12 O16 O24-O26 O29 O44-O47; E8; and O50 and O51 for 160ad050 in place of 0.6. The breaks are above.

**In part, or by their effects:** B2-B5 B7 B8 B10; C1 C5 C6 C10 C15 C16 C20 C21 C23 C24 C27-C29 C31-C34 C36 C37 C39 C40 C42 C43; S2 S4 S8 S10; J1 J2 J12 J15; O1 O15 O27 O31; E13. Most retires failed, as they need every member.

**Not checked:** B12 B13; C13 C14 C17 C25 C35 C38 C41 C44-C50; S1 S3 S5-S7 S9 S11-S13 S15; the other J, O and E; all D, V, L and R. Nor were seven founders, JDK 21 by itself, the limits on connections and waiting requests, or thousands of followers. Power cuts were simulated by cutting logs.

## Leads, by reading

- The small runtime gives the client `System.err` too. With a name and unsaved publishes, `CacheClient.close` warns on its caller's thread, so a stalled log should hold that exit.
- The first batch that a publisher saves after a retire lacks its traits, as `Announcer` learns of the epoch only from that save. They follow within about a second.
- Since 50cc1737 side polls share only small editions, and a channel has three places. A herd on a large pack during a seeding may keep displacing the feeds' editions.
- Two nodes that were cut off only from each other must each read the other's whole backlog of names before any read. After a million entries that should take over 2 s, if the third then dies.
- `BuildRecord` counts code as all entries less the listed notes, and a routine lists 16,384 at most. So a build with more notes of one kind seems to have code.
- While a replaced process still runs, its peers log "has another disk" some 30 times a second, for seconds. This was seen in 7102.
