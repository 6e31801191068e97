# Stored packs

## The problem

[A pack lay in a file without a name](packs-on-disk.md). A node kept 256 and lost them at a restart, and one that had only pulled a build had none. A start on such a build waited 3.9 s for shop's pack. With 4,500 services, a model had 22 to 67% of all starts do so. We had turned named files down, because they need checking against the store, the key and the epoch.

## Design

A pack of a build over 1 MiB is written as a draft, gets a footer and a name once it is whole, and never changes. What the build gains later goes into a second file without a name, and one answer sends from both. A smaller build's pack takes one slice of work, so it is not stored.

| Question | Answer |
| --- | --- |
| Is it this store's? | The footer has the pack's bookmark. The node judges that as it judges a follower's, so a store that was emptied or set back does not fit. A node remembers 32 runs, so a pack is made again after 32 restarts. |
| Is it torn or damaged? | The node reads all of it against its checksums before the first download, which needs those pages anyway. So nothing is synced. |
| Is it retired or revoked? | The name has the epoch, and every answer still waits for a majority and passes the guard for revocations. |
| Does it hide a saved entry? | The log after its bookmark follows it, as the feed always did. |
| Does it put old code first after a `reseed`? | It is made anew if it lacks more than about a tenth of what has come since that call. |
| Are the keys the same? | The footer has a hash of the pack key. |
| Does it endanger a save? | Packs go while less than 2 GiB is free. Publishes are refused below 512 MiB. |

A node makes missing packs unasked, one at a time and only while its feeds keep up. A pack that lacks less than 1 MiB, or that has had new reports, is planned anew once an hour at most. A replaced pack stays for a minute after its last download, and after a restart, so that [a broken download](bugs/broken-download-starts-over.md) can go on.

## Options that were not built

| Option | Why not |
| --- | --- |
| Append the feed to the stored file | A load would have to cut off a torn end while an earlier download still reads it. |
| Keep the index in RocksDB | It ties a pack to its store for good, but a full node could store none, and a file and its index would have to go together. |
| Copy packs between nodes | It saves two thirds of the building, but a pack's bookmark and ranking are one node's. It belongs with segments that a seeder seals. |

Such segments can use what is here: files that never change, a footer that lists frames, and answers of several pieces.

## Measurements

One node held four builds of 15,000 made-up entries, each with a pack of 25.5 MB, and was killed and started again. The packs' pages were dropped from the kernel's cache. A real client then read three builds that the node had not opened. Node and client shared three cores, in one run for each version.

| | Built on demand | Stored |
| --- | --- | --- |
| From the client's start to its last entry (s) | 1.93, 1.58, 1.54 | 0.30, 0.27, 0.27 |
| The node's CPU time (s) | 3.0, 2.3, 1.9 | 0.09, 0.08, 0.07 |
| To the last entry, for a pack that is open (s) | 0.27 | 0.28 |

So a stored pack is as quick as an open one, and the rest is the client's reading. Shop's own entries and thousands of stored packs were not run.

## Wrong guesses

The test of whether there is room added the free bytes to the packs' own. The simulation's disk has the largest number free, so the sum overflowed and each node stored one pack. Every test but the one for background work passed with that.

## What it costs

Up to half of `--disk-quota` on disk. After an upgrade or a change of keys, one core works until every pack is made: at 4 s each, by arithmetic, ten hours for 9,000 builds like shop, the last used first. A stored pack keeps its ranking until it is planned anew. Entries that follow a loaded pack start a new catalog, so their claims are sent again.
