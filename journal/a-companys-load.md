# A company's load on five nodes

## The problem

The cluster kept its promises for a few builds. With 50 seeders a fetch took 3.9 s, 50 unbuilt packs 21.5 s, and a wiped node 51 s a GB, all measured with five cores for everything.

`lab herd company` makes that load: stored builds, followers of which the nth build has an nth as many as the first, seeders, probes of two other builds, two killed nodes and a herd of 800.
It checks every fetch's code, and counts every delivery. Then it restarts the killed nodes, boots 50 real clients of builds with no pack, and wipes a node.

## The result

One run on 32 cores: five nodes with four each, on one disk. 2,000 builds, of which 60 have 4,200 entries (26 MB) and the rest 10. 32,000 followers. 50 seeders at 100 entries a second each, which is 31 MB/s into every node.

| Milliseconds | Count | p50 | p99 | Worst |
| --- | --- | --- | --- | --- |
| A seeder's save | 210,000 | 260 | 860 | 1,300 |
| Another build's save | 336 | 150 | 760 | 1,130 |
| A fetch of what was just saved | 168 | 210 | 650 | 670 |
| A fetch of any build | 168 | 250 | 690 | 810 |
| The herd's pack | 800 | 1,080 | 1,860 | 1,870 |
| Another build's feed, from the call of publish | 485,856 | 380 | 1,290 | 2,090 |
| A seeded build's feed, likewise | 1,680,000 | 820 | 1,880 | 3,090 |
| 50 unbuilt packs | 50 | 2,420 | 4,300 | 4,300 |

`status` took 1.5 s. A wiped node took 14.6 s a GB, for 3 GB. No node had more than 1,252 MB resident.

That is one run, and less than the aim. The feed's times include the save, so they neither show nor rule out that the 2 s from *saved* were kept. Three surviving nodes with `ulimit -n` of 20,000 cannot hold 40,000 followers,
and that limit could not be raised. 2,000 whole builds on five nodes would need 260 GB before compression. No packs of twice the size were run. The code from before was never timed under this load: its one run had too many followers, and ended with no figures.

### With packs of 11 MB

One later run had `--followers 32000 --whole 52 --routines 7100 --seconds 36`, and timed each entry from its save until its last follower had it.

| What | Result | Gate |
| --- | --- | --- |
| From saved to the last follower: p50, p99, worst | 0.62, 3.2 and 5.3 s | **Missed** |
| Another build's feed, from the call of publish: p99, worst | 1.1 and 2.6 s | |
| The slowest fetch | 0.78 s | Met |
| 50 unbuilt packs | 7.9 s | **Missed** |
| A wiped node, for 3.5 GB | 15.1 s a GB | **Missed** |
| `status` | 2.0 s | At the limit |
| A node's memory | 1,226 MB | Met |

The nodes used 83% of their cores, and compactions were the largest part. The lab's followers do not ask a second node when theirs lags, as real ones do. [The cause of the lag](late-feeds.md) was found later.

Building those 50 packs took the nodes about 110 CPU-seconds, which is twice what we expected. A waiting client asks every node, so several begin its pack. We blamed that, [wrongly](late-feeds.md#unbuilt-packs).

## What was changed

The changes were not timed one by one, except where a number is given.

| Change | Why |
| --- | --- |
| A read waits only for its own build | A pull copied one build at a time, with a commit for each, and every read waited for all of it. A puller now reads the names first, into a `Backlog`. Every other batch is of the build that lacks least, and pullers avoid each other's builds. |
| Large publishes wait in a lane | Fifty of them stood before each step of a read on the replica's thread. |
| Busy feeds have their own threads, and `status` left the replica's | The same, for the workers. |
| Deflate at level 4 | See below. |
| Four presses, woken when a permit is free; one at most for packs that nobody asked for | Unasked packs took as much CPU during a seeding as the feeds did. |
| A congested node sends feeds to few followers uncompressed | Feeds were 144 of 530 CPU-seconds in one profile, and 83 in the next. |
| Level 0 may grow to 48 tables on a roomy disk | Writes stopped at three, and every read waits for a commit. This takes a burst of about 1.3 GB. It does not lessen the work, so a flood that lasts will stall again. |
| The store remembers what it lacks | It asked RocksDB six times for each published entry, which was half the replica thread's time. |
| An idle channel takes no turn | 2,000 channels took ten a second each. |
| A heap of up to 832 MB, in regions of 4 | The collector took 93 of those 530 CPU-seconds, and about 47 in the next. |
| Parts go with the first request once nodes keep lacking them | On the stock JVM each entry has a part of its own, so each publish took two round trips and sent its code twice. |
| Followers that are about as far behind share an edition | In a rollout's partition each got its own, and each displaced another. A unit test shows 40 such followers sharing one. It was not reproduced under load. |

A run between these, without the larger level 0, the memory of what is lacking and the idle channels, had a median save of 8 s. It also had 36,000 followers, a profiler, cold nodes and a busy host, so it proves little.

### Compression

A real build of payments, with 4,230 entries, on one core of a busy machine:

| Level | Time to write the pack | Size |
| --- | --- | --- |
| None | 0.09 s | 15.5 MB |
| 1 | 0.33 s | 6.9 MB |
| 4 (chosen) | 0.36 s | 6.6 MB |
| 6 (before) | 0.68 s | 6.4 MB |

Reading the entries from RocksDB's cache added 0.02 s. So a faster deflate is the next gain for packs and feeds alike.

## Wrong guesses

- The lab's synthetic build had 67 shared parts for each entry, as the small runtime has. The first profile therefore blamed the lookup of parts. A build of the stock JVM has one part for each entry, and deflate is 85% of a pack's cost.
- The first rule for sharing editions dropped a follower's gaps if they were under half of the records. Commits of chunks alone are records too, so a follower that moved to a replaced node read 200 MB again. `follower-rereads-the-build` caught it. The rule now counts bytes.
- Several runs were lost to the limit on connections. From seven eighths of it, each new connection closes the oldest that has shown no key. With 36,000 followers a herd's connections were closed, most likely by each other.

## What is next

- Let a new connection displace only one that has had a moment to show its key.
- Compress each stretch of a build's log once, for all cohorts and editions.
- Keys are hashes, so compactions rewrite a build many times while it is seeded. They took a seventh of the CPU.
- Leave out of the feed what a pack would. That changes the promise that a poll brings every saved entry.
