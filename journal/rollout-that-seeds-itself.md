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

## The second answer, at 0e03df17

In between, [chosen seeders began to divide their work](choosing-seeders.md), a node took heartbeats without queueing them, followers that were about as far behind shared one edition, and a seeder paced its sweeps.
They changed together, so this run cannot say what each gained. The plan and the faults were the same, on other machines of the same kind. Again every answer was right, and every saved publish was fetched by name.

| | 71d9df0e | 0e03df17 |
| --- | --- | --- |
| Seeders | 25 | 22 |
| Publishes | 165,907 | 38,107 |
| Received by a new instance, mean | 54 MB | 16 MB |
| The nodes' CPU time, a start | 6.9 s | 2.2 s |
| Not served in 145 s: plain `java` | 42.6 s | 39.7 s |
| The same: a seeder | 115 s | 69 s |
| The same: all new instances, mean | 15.9 s | 9.7 s |
| **Times less than plain `java`, with the nodes' time** | 1.9 | **3.3** |
| The same, each judged by its own speed | 2.2 | 3.7 |
| Steady speed, mean | 96.3% | 99.2% |
| Starts that never held 90% of plain `java`'s speed | 78 | 38 |
| Time to its own speed, median and p99 | 8.6 and 114 s | 7.0 and 81 s |
| Cores saved of 4,000 while 800 start in ten minutes; extrapolated | -124 | 5 |

![Capacity of 800 starts that seed themselves](rollout-that-seeds-itself.svg)

Starts from 120 s on lost a median of 4.4 to 5.2 s, but for those in the outage, and settled at 98 to 101%. A seeder lost 173% of what plain `java` does.

## What that left open

- By the strict definition the mean loss is infinite, because of those 38 starts.
- Ten of the 22 seeders were replacements that were not needed, as those that had been cut off came back.
- When the partition healed, the nodes used about 2.5 cores each for 15 s. By the outage they had refused 139 boots and 2,312 polls as busy. This run has no check of the 2 s, and they may have been broken then.
- The nodes' 2.2 s a start is nearly half of what a late start loses. A node reached 861 MB.
- An instance rejected ten entries for their bytecode, where the first run had none.
- No next release has run at this size.

## A rehearsal of a next release, at 381612e8

Four instances of build 2 started over two minutes on two cores of a busy machine, after a canary of build 1 (`--seeded --seeded-builds 1 --builds 2`). All answers were right.
By their medians the two seeders lost 35 s, the two others 5.8 s, and plain `java` 31 s; one of the four did not hold 90% within its 55 s. The nodes used 125 CPU-seconds for 15,938 publishes.

## The third question

Do the nodes keep the promise of 2 s during such a rollout, and how much less than plain `java` does a start lose when two further builds follow as the next release? The gate for that is a fifth as much.
The runs above had no check of the 2 s. Heirs publish more than twice as fast as first seeders, and the rehearsal had four followers, not 1,000. The same cluster is the smallest that can say, with two more cores for the recorder.

## The third answer, at b667c736

The first release ran as before, with `--inherit`. Builds 3 and 4 then followed in the same cache, with the same faults. `lab faults record --rate 2 --instances 0` ran beside both, on the larger side of the partition.
**The promises held:** in 135,000 fetches the longest took 0.37 s, and a saved entry reached its followers within 0.38 s. Those are the recorder's own builds; the feeds of the builds being seeded were not timed. Every answer was right, and every saved publish was fetched by name.

| | First release | Next release |
| --- | --- | --- |
| Seeders; publishes | 22; 37,081 | 22; 33,808 |
| Not served in 145 s: plain `java`; a seeder; all new instances | 43.0; 79; 14.9 s | 42.6; 59; 8.8 s |
| The nodes' CPU time a start, with the recorder's load | 2.1 s | 1.9 s |
| Times less than plain `java`; each by its own speed | 2.5; 3.7 | 4.0; 4.4 |
| Steady speed | 96.4% | 99.8% |
| Starts that never held 90% | 66 | 35 |

Two thirds of the next release's machines ran an experiment, and its 200 older instances were cold for that. The runs showed [a bug in seeders that replace others](slow-starts-of-a-rollout.md), and that the measure of steady speed needs controls.

## The fourth question

What do both releases lose once that bug is fixed, and beside plain starts in the same rollout? The 100 controls take three more machines.

## The fourth answer, at 9f0f4f77

```sh
ROLL="fleetwarm lab rollout java --instances 800 --controls 100 --running 200 --auto-seed --over 600 --seconds 145 --head-start 20 --mixes retail,travel,gaming
  --streams 6 --most-seconds 120 --java-option=-XX:+UseTransparentHugePages --shares 28 --share $I --cores 0-7 --cache $NODES"
$ROLL --builds 1,2 --start-at $T
$ROLL --builds 3,4 --running-builds 1,2 --start-at $LATER
fleetwarm lab faults record --cache $NODES --rate 2 --instances 0 --seconds 870 run.record   # beside each
```

[The figures](../docs/figures.md#rollouts) have the table. All 3,242 million answers were right, and all 86,322 saved publishes were fetched by name. The earlier runs had one stream of requests for each mix, so all their starts had their seeders' very requests. These have six.

- **The controls ran at 101.9 and 102.8% of the twins.** We had expected less than 100%, for their idle neighbours. But twins are ended after about 95 s, and plain `java` may still gain a little then. By the twins alone the two releases would seem to lose 3.8 and 6.6 times less, and the next one would seem to pass its gate. By the controls it is 3.3 and 4.1.
- Starts from second 120 on lost a median of 4.6 to 5.5 s, but for the 39 in each outage, which lost 13 to 14 s.
- 18 of the first release's 26 slow starts began in its first 50 s, and three were seeders. [The early ones are the next thing to mend.](slow-starts-of-a-rollout.md#what-is-left-the-first-25-seconds)
- The nodes used 1,718 and 1,558 CPU-seconds, and 921 MB at most. In 50 s with only the recorder they worked at a rate that would make 1,190 and 1,110 of that. Without it the ratios would be about 3.7 and 4.7.
- Seven of each run's 19 seeders replaced ones that were only cut off.

![Capacity of the next release](next-release-of-800.svg)
