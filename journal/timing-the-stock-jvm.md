# Timing starts on the stock JVM

**Problem.** A start of plain `java` takes one to four minutes on one core, and is compared with a speed from its last 15 s.
On a 32-core AMD EPYC virtual machine with a load average of 20 to 30, one steady payments instance served between 6,400
and 15,000 requests per CPU-second in successive periods of 2 s. [Running side by side](timing-a-start.md) relates the ends
of two runs, but says nothing of the minutes before, and needs a plain run in every command.

## A gauge on the core

A thread on the instance's core timed candidate pieces of work ten times a second, beside a steady service. The table gives
the standard deviation of the logarithm of throughput over 2 s, after dividing by the gauge's speed, and the slope of one
against the other, which should be 1. Each is one run of 65 or 75 periods.

| Work | Payments | Slope | Documents | Slope |
| --- | --- | --- | --- | --- |
| First run: no gauge | 0.16 | | 0.06 | |
| One chain of arithmetic | 0.11 | 2.3 | 0.06 | 0.4 |
| Formatting, a regular expression and a tree, with cold caches | 0.07 | 1.4 | 0.06 | 0.4 |
| Chasing pointers through 16 MB | 0.14 | 2.9 | 0.06 | 0.0 |
| Second, busier run: no gauge | 0.24 | | 0.19 | |
| Eight chains of arithmetic | 0.15 | 1.4 | 0.14 | 1.0 |
| Formatting and the rest, run twice and timed the second time | 0.11 | 1.2 | 0.13 | 0.8 |
| Parsing and printing JSON, likewise | 0.12 | 1.2 | 0.13 | 0.8 |

The usual calibration loop, one chain of arithmetic, is a poor gauge: a busy neighbour takes issue slots and cache that it
does not use. Ordinary Java follows the services about one to one. JSON was chosen, as the shortest code of the two best. It
removes about half of the noise, so figures still need repeats. What is left on documents is partly its own cycle: a search
costs more as the index grows.

## What failed

- **The gauge as a thread of the harness** (commit 31f8207). In one run it made plain `java` seem to be at full speed from
  second 8 to 13, and cut its loss from 38 s to 20. I think that the harness's JIT had thrown the gauge's code away. It now
  has a JVM of its own, with C1 only.
- **A yardstick on a trickle of requests** (the same commit). The AOT-cached documents service once came out at 124% of
  the plain one's speed. I suspect that short reads had sent the yardstick down paths that it had not compiled, but did not
  confirm it. The yardstick is now paused: the harness stops reading its answers, and it blocks where it is.
- **Summing the compiler threads that exist.** On several cores the JVM ends those that idle, and their time would vanish.
  Threads are now remembered from one sample to the next.

## Checking answers under several connections

Each connection has its own store, and no answer shows a generated key, so each connection's answers form a script of their
own while all share tables, pools and caches. Lucene merges by document count on the calling thread, because scores depend on
deleted documents that are not yet merged away.

## Idle compilers are not always the end

Full Lanternpay with the AOT cache had idle compilers while it ran at 60% of the plain run's speed, which had taken 739 s
to settle. Its loss still came out finite, at 163 s against 364: near the end of a run, "the rest" is one noisy second. So
the AOT run now lasts as long as the plain one, and a run that is below 90% side by side counts as infinite.

## One bench, and a yardstick that repeats

The same warm start had come out at 16 to 74 s lost. All figures below are of d6c36f9, whose shared code is Graal's, on one core with
the serial collector unless they say otherwise. The machine's load average was 30 to 130, on 32 cores with no hardware counters.

### A gauge with cold caches

Seven kinds of work ran every 10 ms beside a steady service. The table has the standard deviation of the logarithm of CPU time for
each whole cycle of requests, after the correction: one run each, of 63 and 52 cycles.

| Correction | Payments | Documents |
| --- | --- | --- |
| None | 0.175 | 0.147 |
| JSON, timed with warm caches, as before | 0.078 | 0.100 |
| JSON with cold caches | 0.075 | 0.082 |
| The same to the power 1.25; 1.5 | 0.056; 0.048 | 0.084; 0.096 |
| The best of 3,000 blends, also of formatting, streaming writes and pointer chasing | 0.042 | 0.091 |

I chose cold JSON to the power 1.4: the blends gain little, and were fitted to the same data. I had expected a test of memory to matter
most, but chasing pointers hardly varied. The power was not fitted to shop, which is more sensitive: see below.

### Strangers on the core

Pinning keeps an instance in, and nobody else out. What others took is the core's busy time less the instance's own. It counts only as far
as the instance's threads were waiting for the core, so a sleep of ours is still a loss. Strangers often took 10 to 30% of a run.

### Full speed from the mean of the pairs

A start is judged by its own steady speed over the mean share of all pairs. Only the gauge then relates its warm-up to its end, seconds
later, and one noisy pair cannot move the bar. No gain was measured for this alone: Graal's code is below 90%, and so infinite.

Pairs must count whole cycles. Over 10 s, shop without shared code ran at 86, 91, 98, 99, 100 and 125% of plain `java`: less than half
of its cycle fitted in. Over whole cycles and 30 s or more, nine warm starts were at 71 to 81%.

### How well it repeats

| Seconds lost | Each start | Standard deviation |
| --- | --- | --- |
| Payments, plain | 37.8, 41.2, 41.7, 42.3 | 5% |
| Shop, plain | 238, 252, 277 | 8% |
| Parcels, plain | 29.5, 29.8 | |
| Payments, warm, by its own speed: two commands | 6.4 to 8.5, median 7.25 of 8; 6.1 to 9.4, median 7.47 of 16 | 11%; 12% |
| The 16, uncorrected | 5.3 to 9.1 | 15% |
| Shop, warm, by its own speed | 30 to 57, median 40 of 9 | 24% |

So a median of five or more repeats within 10% on payments, and a single warm start does not. Much of what is left is real: in those 16
starts C2 took 1.6 to 3.1 s, while our threads' fixed work came out at 1.34 to 1.67 s. The bench therefore prints a standard error.

Warm shop misses. Its C2 ran for 13 s, with a sixth of the core, so the instance stayed just below 90% for a minute. And as the
machine's load changed, its speed swung about 3.5-fold, of which the gauge saw 2.4.

### Not built

A twin that shares the core during the warm-up would be the perfect gauge. But the instance would see half a core while timers and the
network keep their speed, and the twin would fill its sleeps. Both flatter a warm start.

### Steady speed sooner

Plain shop needs 400 s on one core, because C2 takes turns with eight workers. Moving only the compiler threads to other cores needs no
flag, and the JVM still counts one processor. One such twin was idle after 170 s. Two others took longer, on cores that were overrun.

### The floor

`perf` says in which file each sample lies, so "not Java code" needs no symbols. Payments came out at 1.86 s: 1.21 in the VM and the
kernel, 0.46 in collections, and an assumed 0.19 for installs. An earlier computation by hand had 1.3 s of a start that lost 4.1; this
start lost 7.3 on a slower core.

### A kept cache has one node

A data folder belongs to its members' addresses, so three kept nodes could start only on their old ports. One node never calls its own name.

## Latency, with an existing load generator

Answers can be checked only if each connection's requests keep their order, and they have many bodies. `hey` and `h2load` send one
body. `wrk` has no fixed rate, but its script can hold each request until it is due, and time it from then. One process for each
connection keeps that script to 40 lines, and leaves the check of answers to the lab.

## A smaller lab

The floor and profiles-only starts of the small runtime (`baselines`), `herd boots` with its throttle, and the blocking HTTP clients were
last in d6c36f9. The asynchronous client stayed, since 3,800 followers cannot each have a thread. In two alternating runs of `lab latency`
its p50 was 0.3 to 0.9 ms against 0.2 to 1.1, on a machine too busy to tell them apart.

## The yardstick on C2's code

With the first shared C2 code, three commands on payments gave warm medians of 5.66, 5.45 and 5.20 s by its own speed (of 10, 5 and 5
starts), and plain 41.9 s, an hour after the 41.7 above. Ten pairs gave 87.5% of full speed, and the gauge alone 87.0 and 87.1%. Six warm
starts of shop lost 18.7 to 21.9 s by their own speed. The strict figure was infinite throughout, so how well it repeats is not yet known.
On four cores, four warm starts of payments under d6c36f9 lost 2.1 to 3.8 s by their own speed, which is not within 10%.
