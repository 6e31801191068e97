# One owner for memory

**Problem.** A warm Keycloak was killed in a container that left plain `java` a tenth spare. Only a seeder had a guard, and only until its exit began. Nobody had traced where an instance's memory goes.

The figures are MiB of anonymous memory, from single runs of Keycloak 26.4.7 with its own options (G1, `-Xms64m -Xmx512m`) on JDK 25. Each ran in a real control group of version 1, on a machine whose load was 40 to 170, so times say little. The pack had 19,277 entries.

## The account

With native memory tracking, which itself takes 11 to 14. The instances had 2,400 requests on two cores, and the seeder was taken after 20,000 on four.

| Part | Plain `java` | Warm, before | Warm, with the file | A seeder, before |
| --- | --- | --- | --- | --- |
| Entries, their claims, names and tables | 1 | **109** | 20, and about 12 now | 22 |
| The heap, and the collector's tables | 152 and 40 | 188 and 44 | 172 and 41 | **278** and 53 |
| Metaspace, with profiles | 132 | 126 | 126 | 166 |
| Code | 54 | 68 | 64 | 99 |
| The C library's free lists | 36 | 13 | 19 | **189** |
| In all | 457 | 586 | 473 | 814, and 866 at its end |

- **Entries** were 78 of the 109, and the catalog of claims most of the rest. 18,153 entries were installed, and kept their bytes in case the code was lost.
- **The heap** had 15 to 19 more of live data, mostly names. But G1 grows by the share of time in its pauses, and a warm instance serves twice as fast. One run went from 177 to 293 in one step, and was killed.
- **The seeder's free lists** were C2's arenas. It [never trimmed](bugs/trim-holds-up-a-service.md), as it had too many small free blocks. Its heap grew for the same reason as an instance's: its own threads draw out the pauses.
- Plain `java` goes on to 531 after 24,000 requests, by C2's arenas. Its heap stayed at 121.

## Where entries wait

| Option | Verdict |
| --- | --- |
| Drop an entry's bytes at its install | It frees 72 in the end. But all of the pack is there early in the boot, the catalog stays, and 457 lost methods would be fetched one by one. It is now done where there is no disk. |
| Look at the room, and drop entries when it is short | A service can touch 200 MB between two looks, and a hidden limit is never seen. It is the last resort. |
| `MADV_FREE` | Not built. It needs no disk, but the kernel would drop our pages before a boot's cached jars, the catalog cannot be made again, and all of it still counts as resident. |
| A mapped file | Not built. A thread that waits for a page inside `Unsafe` holds up every safepoint, and a full disk is a signal. |
| **A file without a name, by `pread` and `pwrite`** | Chosen. At a kill, the group had 72 KB of cache left, so the kernel had taken back all of it, dirty pages too. |

**Cost.** 105 MB of disk for Keycloak, a descriptor, and one or two system calls for a block that is read. The kernel counts those writes as the process's, so `savings` subtracts them. A tester saw a heap take up to 2.6 s to fill in place of about one, while the kernel wrote out 57 MiB of dirty pages. A [frozen disk](bugs/frozen-disk-holds-up-an-instance.md) could keep the process from ending, so another process now writes the file.

## What may stay

Code and profiles cannot be given back, and the service may fill its heap at any time. To count all untouched heap as used is safe, but leaves a pod with `MaxRAMPercentage=75` no room at all, and Keycloak's heap alone is larger than its limit. So `MemoryBudget` gives each use the larger of two amounts: half of what is left beside a full heap, and a part of the tenth that a service is taken to leave spare.

Past that amount nothing stops. Each role takes only what plain `java` would take too. An instance waits for a cold method's 200th call, when C1 would give it code and a profile. A seeder goes back to the JVM's own thresholds, and leaves out its sweep.

A seeder cannot measure what plain `java` would have had. It counts two thirds of its profiles and of its entries' code. That factor is fitted by eye to the accounts of Keycloak, shop and catalog.

## What failed

- **The file alone** still got Keycloak killed in 467, by G1's step. `HeapSizing.fitInto` now keeps that step within the room.
- **A step of 0** did not hold a seeder's heap: G1 still adds a region, and crept from 137 to 295. It also needs a lower `GCTimeRatio`.
- **Dropping names after each 1,000 installs** tripled the time for checks, to 4.9 s, and had 1,100 entries fetched again. It is now done after 4,000, and only with under 48 left.
- **Deferring each method once room is tight** kept a tiny service from its one method. The first MiB of code and the heat map's methods now always go in.
- **With no disk, fetching each method's entry at its 200th call** took Keycloak 55 s for what plain `java` served in 25, and got it killed in 450. We did not trace that, and suspect the brake, which stays on while entries trickle in. With only the heat map's methods fetched, it took 22 s and peaked at 421 and 425.
- **Judging the disk once, by its kind,** missed [an overlay in memory](bugs/overlay-in-memory-passes-for-a-disk.md) and [a disk that refuses later](bugs/refused-scratch-file-keeps-the-whole-pack.md). A tester found both.
- [The late heap](bugs/stopped-seeder-outgrows-a-late-heap.md) took five steps.

## Result

[The manual](../docs/memory.md#figures) has the peaks. Before, warm instances with no limit peaked at 550 to 580 on Keycloak, 400 on shop and 197 on WireMock, and Keycloak's seeder at 866 with tracking.

| Sweep, with no kill | Limits | Peaks |
| --- | --- | --- |
| Keycloak, warm | 440, 450, 467, 513, 560 | 415 to 451 |
| Shop, warm | 320, 350, 390 | 268 to 294 |
| WireMock, warm | 188, 200 | 141, 147 |
| Shop, a seeder with `MaxRAMPercentage=75` | 512 with the serial collector; 1,024 with G1 | 423 with 8,331 entries; 509 with all 14,280 |
| WireMock with `--seed`, which stopped | 200 | 177 |
| Keycloak with `--auto-seed` | 450; 590 | 409, and did not bid; 537, and stopped after 4,696 entries |

Side by side with the old version, three times, Keycloak's start and 2,400 requests took 17.9 to 20.2 s against 18.9 to 20.4. Checks took 1.7 to 1.8 s against 1.5 to 1.8.

**Two gates are missed.**

- With no limit, a warm Keycloak has 108 to 123% of plain `java`'s peak, where the gate is 105. The rest is G1's heap. Holding G1 back during every start would close that, as the runs under a limit show. But a pod's heap starts tiny, and each start would then pay for memory that it has.
- WireMock's seeder has 135 to 147%, where the gate is 130. At rest it has 118%: 16 more of metaspace, 21 of code and 19 of heap, with fewer free lists. We take the rest for large compiles, and did not trace it. Keycloak's seeder has 124%.

**What can still kill.** A service whose tenth is less than the agent's own 10 to 20 MiB. A seeder under a limit that cannot be seen. And one compile that takes the last room between two looks.
