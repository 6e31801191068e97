# What a rollout costs the nodes

## The problem

In [the large rollout](rollout-that-seeds-itself.md) the nodes used 2.2 s of CPU for each start, which is nearly half of what a late start loses.
`lab herd release` repeats its requests on one machine: two builds, three cohorts, twelve seeders with 37,200 publishes, and real clients that boot, follow and report. It runs no service and no fault.

## Where the time went

Five cold nodes shared 16 cores. The seeding took 60 s, and 160 instances started in 95 s. Each column is one run, and the threads were sampled over its first 100 s.

| CPU-seconds of all nodes | Before | After |
| --- | --- | --- |
| Writing feeds | 174 | 77 |
| Building packs, in the first 70 s | 67 | 32 |
| Building packs, in the 30 s after that | 22.5 | 1.3 |
| The nodes' own C2 | 99 | 81 |
| Sockets | 56 | 48 |
| Commits | 52 | 49 |
| **All** | **551** | **350** |
| Received by an instance, MB | 21.2 | 24.1 |
| The slowest pack, s | 2.6 | 1.7 |

Nearly all of it is the seeding's, so it must not be divided by these few starts and set beside the 2.2 s. The large rollout was not run again.

## What was changed

The first three were timed only together.

| Change | Why |
| --- | --- |
| When a third pack comes, the followers of all earlier ones meet in one feed. | A feed continues its pack's chain, so each pack that was ever served compressed every new entry again. The price is that a follower who moves gets its claims again, which is the likely cause of the 14% more bytes. |
| A large build that is still growing gets a new pack once a minute at most. | It got one for each quarter that it grew. |
| The pause doubles, up to 16 times, after each pack that little had changed for. | Reports never stop in a rollout, so each cohort took a thirtieth of a core at every node for good. A change of ranking can now wait some minutes. |
| A feed beside a pack asks only for what came since its last poll, less 2 s. | It always asked for all since the start, so a node that had dropped its chain sent that again. On four starved cores an instance received 138 MB, where 21 would do. That run was not repeated. |
| A client that has hung up is not counted as refused. | See below. |

## Wrong guesses

- We believed that nodes refuse starts and polls as busy when a partition heals. They have no such refusal: the metric counted clients that had gone on to another node. The nodes were slow then, but turned nobody away.
- We expected most of the gain from leaving other cohorts' variants out of the feed. By arithmetic that saves four ninths of a feed with three cohorts, and nothing with one. It would also end the promise that a poll brings every saved entry, so it was not built.

## What is next

- A quarter of the time is the nodes' own JIT, after each restart too.
- A seeder sends about four entries at a time, and each parcel costs five commits. Gathering for 100 ms would save most of those.
- The feed without a pack is the same for all cohorts, but each writes its own.

## A second look

The large rollout's own counters show that about half of its nodes' time came after the seeding, at 0.3 cores each. Before its outage one node had 65,000 polls, 23,000 reports and 6,400 publishes.
Real seeders gather for 250 ms already, so the second point above holds only for the lab's.

| Change | What it gains alone |
| --- | --- |
| C2 inlines less: `MaxInlineLevel=3`, `FreqInlineSize=80`, `InlineSmallCode=500` | 246 to 211 CPU-seconds, 261 to 224, and 208 to 171, side by side with 200 starts in 75 s. C2's share fell from 30% to 14% in two smaller runs. |
| Still less: level 1, size 50 (not chosen) | 212, 236 and 185 |
| Thresholds for C2 four to ten times as high (not chosen) | 238, 259 and 207 |
| A follower that publishes nothing polls a stream every 25 ms for each follower at its node, and every 400 at least | None shown. Those runs had about seven followers to a feed, and a noisy host. The large rollout had about 30. |
| An instance's wait between reports doubles, from 3 s to 48 | Not timed, as the lab's instances install all at once. In 145 s it sends 6 reports at most, in place of 48. |

What is left is flat: sockets 20%, feeds 20%, commits 15%, C2 14% and the replica 14%.

## A third look

The aim was 0.5 s a start without the recorder. **It is probably missed.** At d3e7e2b4 the large rollout cost the nodes 2.19 s a start with the recorder, against 2.4 before. They used 0.16 cores while idle, against 0.47. They used 1.3 to 1.5 for the recorder alone, 1.8 to 2.1 in the steady rollout, and 4.9 in the seeding. So the recorder is about 1.3 s of the 2.19, by arithmetic, and 0.9 s is left.

### The replay

Five new nodes and real clients shared two cores of a crowded Intel machine. Twelve seeders published a tenth of payments' real entries for two builds in 50 s. Instances started at 1.33 a second for 110 s, and followed, bid, reported and measured. Old and new alternated. The new nodes also had that day's changes for overload.

| CPU-seconds of five nodes | Before | After |
| --- | --- | --- |
| The first 60 s, with the seeding | 88.8, 88.2, 88.8 | 91.1, 82.6, 87.7 |
| The next 58 s | 25.7, 31.2, 29.0 | 22.6, 21.2, 22.9 |
| Of that: calls between peers, and the replica | 9.1, 11.0, 10.7 | 6.0, 5.8, 6.2 |
| Planning and building packs | 3.6, 5.1, 4.5 | 1.6, 1.3, 1.6 |
| Clients' sockets, and the door | 4.2, 4.8, 4.5 | 6.1, 5.7, 6.1 |
| The nodes' own compilers | 4.6, 5.3, 4.8 | 4.8, 4.3, 4.8 |
| Idle, in the first three minutes; one run side by side | 25.2, 16.4, 13.8 | 17.1, 10.7, 9.4 |

**The seeding filled both cores, so its row shows nothing.** Busy nodes take larger batches, and every design then uses what there is. With all of the entries, feeds and packs were half of the time, and deflate two thirds of those. We did not find why the clients' sockets got dearer.

### What was changed

Apart from the idle nodes and deflate, these were timed only together.

| Change | Why |
| --- | --- |
| While all members are ready, idle pulls, the pulse, heartbeats and renewed polls share two rounds a second. The replica ticks half as often. | Five idle nodes made 140 calls a second. Each wakes six threads and runs cold code, for nearly 1 ms in all. |
| A node tells of a build's next use after 2 s, and of its first at once. | Every poll was news, and every peer passed it on. |
| A needless plan doubles the pause too, and a large pack stays until a fiftieth of its plan has changed. | Reports never stop, and a plan that changed nothing did not lengthen the pause. So planning took up to a thirtieth of a core for each cohort at each node. |
| A channel with nothing to do takes no turns. | Each that had a pack took ten a second. |
| Feeds use deflate's first level. | 405 ms in place of 577 for payments' 22 MB, and 6% more bytes. |
| A publisher brings light parts along once a node has lacked any. | Two cohorts share 89% of their parts. So a parcel lacked a few, and its code went twice. |

### What lost, or was not built

| Design | Result |
| --- | --- |
| Thresholds for C2 twenty times as high | 32 s in place of 24 after the seeding, in one run. Code stays in the profiling tier. |
| C1 alone | Idle nodes took 10.9, 7.3 and 6.9 s. But AES and SHA need C2, and so does a busy node. |
| Compress each entry once, and splice it into every feed | Not built. It would halve the feeds' time, but entries alone deflate to 11.0 MB where a stream has 9.4, and the early starts pay for those bytes. |
| One feed for all cohorts | Not built. Each cohort's pack must still be extended for each start, which compresses the same entries. |
| Ask only a majority in each round | Not built. By arithmetic it saves 0.04 s a start, and a failure would delay a read. |

### What stands in the way

- Each node compresses every new entry about four times: for three cohorts, and for the followers of their earlier packs. Each builds the same packs.
- A publish costs the five nodes 10 to 15 ms here, however small it is, and a seeder sends four a second.
- A start makes twelve measurements, each on a new connection to every node, and about 15 fetches, each with a round.
- New nodes compile their own code for a quarter of the seeding's time.
- Stored packs are not synced. The large rollout's power loss cut them all short, and the nodes then took 3.8 cores.
- A burst from dozens of seeders was not timed, as two cores are late whatever the pacer does.
