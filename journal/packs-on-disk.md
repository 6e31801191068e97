# Packs on disk

## The problem

A node held each pack in its heap and again in direct memory. The cap of 48 MiB was checked once in 8,192 entries. So a
build of 4,000 long routines, whose pack is 195 MB, killed every node. Where the cap did work it was silent: of 20,000
routines of 4,000 bytes a client got 16,384. Packs of machine code are 20 to 100 MB, so no cap would do.

## Options

| Option | Verdict |
| --- | --- |
| Check the cap at every entry | Not built. It still loses routines, and memory still grows with builds and cohorts. |
| Keep segments in RocksDB | Not built. Every download would copy them through the heap, and compactions would rewrite them. |
| Named files that survive a restart | Not built. They would need checking against the store, the key and the epoch, to save a few seconds. [Later we did](stored-packs.md). |
| Nameless files, sent by `sendfile` | Chosen. Nothing is left to clean up or to trust after a crash. |

## What else grew with the build

Moving the bytes was the small part.

| What | Bound | How |
| --- | --- | --- |
| A writer's table of claims | 32 MiB, and 80 for all | The table is only a cache. Without it the chain starts a new catalog, which readers always allowed. |
| Finished segments | One slice of 1 MiB | Each slice is a task, so a large pack holds up no other, and a boot gets the hottest routines after the first. |
| The plan | 131,072 places | Past that the whole log follows the plan. Paging the plan would scan the build once for each page. |
| The log behind a late follower | 256 records | It is read in pages. |
| Lists of segments, and reports | 48 MiB | The least used channel closes. |

A segment that starts a new catalog must still hash the chain before it. Otherwise two different packs can share a chain
value, and a follower that changes nodes skips what lay before. With that left out, the simulation loses routines within 100 schedules.

## Measurements

On a shared 32-core AMD EPYC machine, one run each.

| Load | Peak resident memory |
| --- | --- |
| Three nodes; packs of 195 MB and three of 98 MB, from real instances; heap of 512 MB | 723 MB |
| One node; 600,000 routines, 300,000 variants of one, 3 million distinct claims in 40 cohorts, 2,000 stalled downloads in 400 cohorts, unread fetches of 7 MB | 935 MB |
| The same with two malloc arenas | 805 MB |

## Wrong guesses

- Four presses at once seemed enough. Forty cohorts that had asked once and left kept them busy, and six real clients waited for over
  90 s. Packs that nobody waits for now get two; three such clients then waited 10 s.
- Netty's void promise was supposed to pass a failed write to the pipeline. It drops the failure of the copy to direct memory, so the node
  sent a head without a body and stayed ready. Only a test with a real process and 6 MB of direct memory showed it.

## The store's own room

`retire` deleted a range of keys, which RocksDB frees only when later writes compact it, and a full node takes no writes. A node now compacts
the range at once, with a reminder in the same batch in case it crashes.

Keys are hashes, so a compaction out of level 0 takes all of the next level. The most that the folder exceeded its data, while 3,000 MiB that
do not compress were written as fast as possible:

| Options | Excess (MiB) | Time (s) |
| --- | --- | --- |
| RocksDB's defaults, buffers of 32 MiB | 1,626 | 23 |
| Buffers of 16 MiB, writes stop at six files in level 0 | 332 | 40 |
| Buffers of 32 MiB, writes stop at three files (chosen) | 145, 154 | 45, 39 |

Smaller buffers were the wrong guess: what counts is how far the writer may run ahead. The price is half of the top rate of writing,
which is still a machine-code build in under two seconds.

A start read the whole store to verify it. Every read checks its own blocks anyway, so that only found damage earlier, and now runs in the
background. Damage that is found late makes the next start read everything. It does not set the store aside by itself, since a fault in memory looks the same.

With 9.4 GiB in five builds and a cold page cache, three alternating starts each: the old node listened after 7.0 to 9.4 s, and the new one after 1.4 to 2.0 s.
Its `/ready` came 5 s later, which is how long it waits for packs. Retiring all five freed the disk in 8.6 s.

## The CPU time of a herd

With `sendfile` the kernel's share for 800 downloads equals all of nginx's, about 0.25 s. The rest is the JVM, which sees only 160 requests a node
in a herd, and so runs them cold while it compiles. Medians of the first seven herds on a loaded machine, one run each, where nginx took 220 to 240 ms:

| Options | Nodes' CPU (ms) | Why not |
| --- | --- | --- |
| The defaults (kept) | 1,120 | |
| The first compiler only | 510 | On JDK 17 it does not use the processor's AES instructions for whole buffers. |
| The second compiler twenty times later | 740 | It only moves the compiles to a later herd, or to a burst of publishes. |
| The first compiler ten times sooner | 860 | The same, to an earlier moment. |

Only the CPU times were measured; the reasons were not. None reaches the target of 1.5 times nginx. Warm nodes came to 2.2 times after 30 herds, and to 1.4 after 65 in one loaded run.
