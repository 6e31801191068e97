# A file of values for each build

**Built, and not in the product.** [`patches/segments.patch`](patches/segments.patch) takes 30% off a flood of publishes and 10% off a catch-up. It reaches no gate, adds 580 lines, and changes the stored format.
The one gate that was reached, that of a commit, [needed no new format](checking-the-store.md#a-large-store).

## The problem

The gates for a node are 70 µs of CPU time for a published entry, 5 µs for a delivered one at 15 followers, and 4 s a GB for a catch-up. The plan was to append values once to a file for each build and epoch. We expected that to reach them, and to end `Parity`, `Mender` and `Reclaimer`.

## Where the time goes

Three nodes and their load shared five cores of a crowded machine, on which a publish took twice the 247 µs that was measured before. The entries were those of a real seeding of payments. The paced load was 14 builds with 88 entries a second each, in parcels of 22, for 12 s. The flood was ten whole builds, until the nodes were quiet again. The catch-up was of a wiped node, with 0.7 to 0.8 GB, and counts the start of its JVM.

| Percent of a node's CPU time, by async-profiler | Paced | Flood | Catch-up | Paced, 15 followers a build |
| --- | --- | --- | --- | --- |
| Flushes, compactions, parity and ballast | 32 | 30 | 42 | 15 |
| Writing packs | 3 | 38 | 2 | 18 |
| Writing feeds | 0 | 0 | 0 | 18 |
| Commits | 16 | 9 | 13 | 10 |
| The replica's thread | 15 | 9 | 17 | 9 |
| Sockets, seals and hashes | 16 | 6 | 9 | 15 |
| The node's own JIT | 14 | 3 | 12 | 10 |

A delivery cost about 100 µs. Deflate is three fifths of writing packs and feeds. A feed is already compressed once for all followers of a cohort at a node, but every node does so, and each builds its own packs.

## Options

The first three rows are three alternating runs. The last two are one run each, of a few lines that only write and read.

| | Paced (µs an entry at a node) | Flood | Bytes written for an entry of the flood | Catch-up (s a GB) |
| --- | --- | --- | --- | --- |
| Tables (kept) | 522, 531, 543 | 488, 485, 501 | 27,000 | 17.4, 17.3, 17.4 |
| The patch | 504, 439, 454 | 344, 349, 340 | 13,300 | 15.6, 15.6, 15.2 |
| Of that, writing packs: tables; the patch | | 169 to 183; 154 to 158 | | |
| Every value in segments, with no parity or checks | 306 | 281 | 9,100 | 12.8 |
| RocksDB's blob files, with no parity or checks | 386 | 357 | 17,700 | 15.9 |

A paced build ends at about 10 MB, so the patch has most of its values in tables still. Every run ended by reading five builds from each node alone, and all bytes were right. Larger tables [write more, not less](checking-the-store.md#a-large-store).

## The patch

A build's first 8 MiB stay in tables, since a small build is not worth a descriptor and a sync. Later values go to `store/PREFIX.seg`, and RocksDB gets their places and the file's size in the same commit. A start cuts off whatever lies beyond that size. Old values stay where they are, so there is no migration. The first append raises the format version, which ends the way back to 0.6.

A segment counts as a table does: it stays open, has parity, and is searched for damage, and its loss costs the store. So the replica and its simulation are unchanged. A retire deletes the file at once. Values are not compressed, so the store is 1.4 times as large.

It passes the simulation, the folders of all six releases, `rolling-upgrade-under-load`, and its own tests of torn, cut, deleted and damaged segments. The simulation's disk has no files, so that shows little. Of the 56 cases of `faults/disk`, 47 passed, and `slow-disk-never-opens` was not run. One found [a bug that the product had too](bugs/node-exits-after-a-mended-table-is-replaced.md), and passes now.

This is left to do:

- Seven cases wait in vain for a table, since they fill one build. They must spread their fill over builds of under 8 MiB: `copied-manifest-loses-saves-at-a-crash`, `deleted-tables-were-never-opened`, `failed-flush-goes-unheard`, `full-moment-stops-a-node`, `manifest-cut-under-load-acknowledges-saves`, `new-log-is-trusted-at-first-sight` and `table-deleted-while-it-is-written`.
- Some of the 47 fill one build too, and may pass only because their fault finds no table. The lab's and the recorder's faults aim at no segment.
- No test fails or hangs a segment's write or sync, and no power was cut.
- After a start, one step of the upkeep reads the parity of every segment.
- The protocol's README and the changelog lack the format.

## What stands between this and the gates

| Gate | What it needs |
| --- | --- |
| A publish | With no compaction at all it costs about 300 µs here. A pack alone is 155, so one node would have to build it for all. The rest is flat, and much of it is paid for each request and commit. |
| A delivery | Five µs at 15 followers are 25 µs an entry at each of three nodes, and deflate alone takes about 100. A seeder would have to compress what the nodes then only pass on. But a segment numbers its claims within one chain, so that is a new format on the wire. |
| A catch-up | Four seconds on two cores are 8 CPU-seconds a GB, and the three nodes take 27 even with every value in segments. Each entry and chunk is looked up, hashed and indexed singly, and a puller waits for each reply and commit. Only a copy of whole files, index included, avoids that. The usual rounds could then confirm the copy. |

## Wrong guesses

- The index is 5% of the values, or 20 GB of 400. Its tables need `Parity`, `Mender`, `Reclaimer` and `Headroom` as before, and a lone node has no peer to mend from. So nothing could be deleted.
- Segments do not make a commit's check cheap: 10,000 builds are 10,000 files.
- Compactions matter less in a rollout than in these loads. In one of 800 starts they took 4% of the nodes' time, and packs and feeds took 23%.
