# Large stores, and packs that are built again

A model that wrote none of them tested 4a2941a8, f9a56845 and 86d96ab4, on a crowded machine.

## The watch

One real node held 576,000 entries in 153 tables of up to 16 MiB. Each fault came between two publishes.

| Fault | Result |
| --- | --- |
| A table is deleted, cut, renamed or replaced by a shorter one | Not acknowledged |
| A cut after 700 or 12,000 other files came and went while the node was paused | Not acknowledged |
| A deleted table with no inotify instance or watch left | Not acknowledged. The watch came back with the limit. |
| A cut, a deletion and the overflow on JDK 17 and 21 | Not acknowledged |
| `CURRENT`, the manifest or the log is deleted | Mended, and whole after a kill |
| The store or the data folder is renamed | The node stops. |
| A second store shrinks from 249 tables to 113, and grows again | Cuts and deletions are found on both sides. |
| A start of cd585b2e on the larger tables, and back | The same stored bytes; one build of 8,000 entries compared whole |
| `FolderWatch` alone is asked straight after each of 372,000 cuts, on three JDKs | None missed |
| A cut through a hard link | **Acknowledged.** Now found if a whole look has seen the link. |
| The store is swapped for its own `cp -al` | Safe, but the watch stays on the old folder, so each commit waits 20 ms until a restart. Left. |

A link that is made and used within the same 10 s stays unheard. Linux tells only a watch on the file itself of a new link, and Java 17 watches only folders.

f9a56845 was read, and its case passed. No full disk was tried with the larger tables.

## A test that measured the scheduler

`RocksDiskTest` limits what a store takes beyond its contents to 256 MiB. On a roomy disk the store takes bursts by design, so the figure showed how far compaction was behind. With that thread at nice 7, the same commits took 268, 282 and 291 MiB. The test now opens the store as on a disk that is not roomy, where the reserve matters: 136, 143 and 161 MiB. A second test checks that a roomy disk holds the largest burst twice.

## Why the nodes wrote so much

These are the samples of the next release in [the rollout of 800](../where-the-time-goes.md), from 400 to 745 s, on five nodes.

| Samples of 5 s with | Count | MB written | Requests of a retirement |
| --- | --- | --- | --- |
| A compaction | 119 | 5,166 | 468 |
| A pack that took over 0.1 s | 46 | 439 | 0 |
| Both | 36 | 1,959 | 145 |
| Neither | 144 | 190 | 12 |

The recorder retires a tiny build every 11 s. Each time, `Reclaimer` has RocksDB flush and rewrite the tables that overlap it, about 43 MB a node. That is about 85% of these writes. On a local node, five tiny builds cost 0.4 MB twice when kept, and 216 and 36 MB when retired. Users retire seldom, and a full node needs the room at once, so this stays.

Of 1,467 packs in the whole run's samples, only 324 took over 0.1 s. The rest are presumably the recorder's small builds. By the code, any report or entry makes a pack stale, but one that has changed little waits 30 to 480 times what it cost. A rule by growth alone would keep rejected code in a pack, so none was added.

86d96ab4 adds at most one pack each time that a build doubles. In 15 simulated seedings with newcomers after each burst, a node stored 171 packs with it and 132 without; with restarts, 244 and 219. The slowest newcomers took 3.1 s of simulated time, and 2.5 s without. All 630 had every routine that was saved before they asked, and none twice.
