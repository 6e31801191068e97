# A rollout of 800 stock JVMs that seeds itself

## The question

When 800 stock JVMs with `--auto-seed` start over ten minutes, in two builds and three mixes, through a partition and an outage: how many of them seed, and how much less than plain `java` does a start lose?
The gate for a first release is half as much.

One machine cannot say. A seeder needs over two minutes at full load, so about 200 instances are busy at once, and the 1,000 that are alive take over 300 GB. The smallest cluster that can say
has 200 cores for the instances and five nodes of four.

## The run

Payments ran with the serial collector on 25 virtual machines of eight AMD EPYC cores, beside 200 older instances with readers' keys. Their traffic went through tunnels that used their cores.
From 50 to 80 s, two nodes and ten of the machines were cut off from the rest. At 300 s all nodes lost power, for 20 s.

```sh
fleetwarm lab rollout java --instances 800 --running 200 --auto-seed --over 600 --seconds 145 --head-start 20 --builds 1,2 --mixes retail,travel,gaming \
  --streams 1 --most-seconds 120 --java-option=-XX:+UseTransparentHugePages --shares 25 --share $I --cores 0-7 --cache $NODES --start-at $T
```

## The first answer, at 71d9df0e: the seeders flooded the cache

All 1,239 million answers matched plain `java`'s, no start failed, and all 165,907 saved publishes were fetched by name. But for two minutes the nodes answered late or not at all, which breaks the promise of 2 s. So these figures are void as a result.

- **25 instances seeded, where 12 were meant to.** Ten replaced seeders that were cut off, or whose heartbeats lay in a busy node's queue, and those went on too. Three were chosen after the outage, because a finished seeder's twin reopened the round.
- Each published all of its 6,600 entries, so a build had 80,000 for about 6,200 routines.
- The feed brought every variant of every seeder and cohort to every follower. From 85 s until the outage, each node used 3.4 of its four cores, mostly to compress that again for followers that had given up on another node.

| Launched at | Starts | Not served in 145 s, mean | Lost by its own speed, median | Received | The whole pack |
| --- | --- | --- | --- | --- | --- |
| Seeders | 25 | 115 s | 78 s | 90 MB | |
| 0 to 25 s | 22 | 51 s | 42 s | 100 MB | |
| 25 to 80 s | 63 | 29 s | 20 to 24 s | 120 MB | |
| 80 to 160 s | 107 | 16 s | 7 to 8 s | 163 MB | 40 s |
| 160 to 295 s | 180 | 9 s | 5 to 6 s | 38 MB | 3.1 s |
| In the outage | 38 | 21 s | 13 s | 22 MB | 6.2 s |
| After it | 365 | 7 s | 5 to 6 s | 15 MB | 1.5 s |
| Plain `java` | 200 | 43 s | 40 s | | |

The nodes used 5,480 CPU-seconds, which is 6.9 s a start and more than a late start loses. With them, the fleet failed to serve 1.9 times less than plain `java` did. A seeder lost 270% of what plain `java` does, and at the end of its
145 s it still ran at 47%. The last 240 starts settled at 100% of their twins' speed.

We had expected the election to be the hard part, and the nodes' scale to matter only with thousands of builds. Two builds were enough.
