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
