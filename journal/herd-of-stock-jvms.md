# A herd of 800 stock JVMs

## The question

When 800 seeded stock JVMs start at once, each on its own core, and the two busiest of five nodes lose power in the middle of the packs, how much more does a start lose than a lone one?
The gate is twice as much.

One machine of 32 cores cannot say. It holds 20 such starts beside the nodes, whose packs of 6 MB cross loopback in a moment, and a killed process resets its connections where a machine
without power stays silent. The smallest cluster that can say has 800 cores for the instances and five nodes of four.

## The run

Commit 521975d5 ran payments with the serial collector on 100 virtual machines of eight AMD EPYC cores, eight instances to each, which shared those cores with the harness. The machines' steady speeds
differed by a factor of two, and their traffic went through tunnels that used their cores. One seeder had left 4,381 entries, a pack of 6.2 MB. Each case ran once.

The lone starts came first, on the same cores: a machine every quarter of a second, against five healthy nodes. The two nodes that sent the most in that run then lost power in the herd. They were cut off between 0.8 and 1.4 s
after the launch, so that they fell silent, and had sent 98 and 151 MB by then. Plain twins followed on the same cores.

```sh
ROLL="fleetwarm lab rollout java --instances 800 --shares 100 --share $I --cores 0-7 --cache $NODES"
$ROLL --seconds 22 --most-seconds 1 --least-seconds 1 --start-at $T_OF_THIS_SHARE
$ROLL --seconds 30 --most-seconds 110 --start-at $T
```

## The answer

All 529 million answers matched plain `java`'s, no start failed, and every instance got the whole pack. The two nodes came back with all entries. Each start is judged by its own steady speed.

| 800 starts | Lone | The herd | Plain `java` |
| --- | --- | --- | --- |
| Lost capacity, mean | 6.72 s | 7.09 s | 41.85 s |
| The same, p99 | 9.66 s | 11.14 s | 67.71 s |
| Time to that speed, median | 8.9 s | 9.5 s | 52.4 s |
| The same, p99 | 13.0 s | 18.7 s | 88.7 s |
| The whole pack, median | 1.2 s | 2.4 s | |
| The same, the last | 2.1 s | 4.0 s | |
| The compilers' CPU time, mean | 2.3 s | 2.6 s | 25.9 s |

The nodes used 25 CPU-seconds for the herd, or 0.03 s a start, and 406 MB each at most. With that, **a start in the herd loses 1.06 times what a lone one does**, and its p99 time is 1.45 times as long.
The herd was timed for 8 s longer, which gives drift more room to look like a late start.

![Capacity of 800 starts while two nodes lose power](herd-of-stock-jvms.svg)

## What it shows

- The cache is not the limit. Each of the three survivors sent 450 to 640 MB a second, and a pack that is a second late costs only a third of a second, since the JVM is still loading classes.
  We had expected silent nodes to cost more than killed ones. Nothing shows that.
- **Steady speed is the limit.** The herd ran at 85.7% of its twins' speed, so 379 of its 800 instances never reached 90%. By plain `java`'s speed its lost capacity is infinite.
- Each start lost 330 of its 4,300 installs again.

The rehearsal on one machine showed something else: five fresh nodes used 157 CPU-seconds for one seeder's 4,304 publishes and 20 starts. Over 800 starts that is more than the herd's own cost.

## The second question

Since then the pack has nearly doubled, a boot has begun to wait for a majority, and instances choose their node in another way. Does a start in the herd still lose less than twice what a lone one does?
The same 800 cores are needed, for a few minutes after a rollout that has seeded the build.

## The second answer, at 9f0f4f77

The run was as before, with six streams of requests, a pack of 10.3 MB, and 30 s for the lone starts too. The two nodes were cut off between 0.8 and 1.4 s, when each had sent about 225 MB, and were not started again. All 836 million answers were right.

| 800 starts, each by its own speed | Lone | The herd | Plain `java` |
| --- | --- | --- | --- |
| Lost capacity, mean and p99 | 4.54 and 6.50 s | 4.86 and 7.13 s | 40.1 and 53.9 s |
| Time to that speed, median and p99 | 6.0 and 13.7 s | 6.5 and 15.1 s | 50 and 79 s |
| The whole pack, median and last | 1.5 and 2.8 s | 2.9 and 4.8 s | |

So a start in the herd loses 1.07 times what a lone one does. The nodes used 23 CPU-seconds. The herd ran at 101.3% of its twins' speed, and 23 starts did not hold 90%, where 379 had not before.
