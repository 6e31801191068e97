# Timing a start from outside

**Problem.** Lost capacity compares a start with "full speed", to within 10%. All figures here are from full Lanternpay
unless they say otherwise, on one core of a 32-core AMD EPYC machine whose load average was 20 to 80. On it, one steady
instance served between 131,000 and 231,000 requests a second in successive periods of 5 s, with no compiling going on.
So the harness had to answer three questions in spite of noise, and check 200,000 answers a second while it did.

## When is the cache-free instance steady?

1. *When its last quarter is no more than 2% faster than its third* (commit fda8d9a). Wrong twice over. Noise passes that
   test at random. And the warm-up is not a ramp but a shelf and a cliff: while the optimizer and the host's C2 are busy,
   the guest has a third of the core. One run served 11,700 to 12,000 requests a second from second 25 to 40, 44,000 at
   second 70 and 144,000 at second 75. The shelf looks perfectly steady.
2. *When its compiler threads have used under 2% of its CPU time* for the period that the speed is taken from, as
   `/proc/PID/task/*/schedstat` tells. Chosen. Noise cannot fake it, and it serves the stock JVM too. The price: it
   relies on thread names that contain "compi", and on Linux.

The canary had the same flaw. "The cache has not grown for 4 s" once ended a canary at half speed, and the warm instance
after it installed 953 entries where later ones installed 1,200 (the nodes had probably stalled). It now needs idle compilers as well.

## What is full speed a minute later?

1. *The cache-free run's own figure* (commit 288a26c). On medium Lanternpay two warm starts that served 192,000 and 185,000
   requests a second were "infinite" beside a cache-free 220,000. On Tidegauge the same routines ran at 64,000 cache-free
   and 95,000 warm, which flattered the warm start instead.
2. *Side by side.* The cache-free instance stays alive, and after each later run the two share the core for 3 s. The ratio
   of their answers turns the later run's own steady speed into the full speed of its time. Chosen. Code that is really
   slower than 90% still comes out as infinite. The later run must itself last until its compilers are idle, or its low
   "steady" speed would lower the bar. The first figure is still printed beside the second.

Rollouts still use the first way, with twins on the same machine. One instance in 800 that stays at 89% would make their
mean infinite, so the report has a second column that counts everything unserved during each instance's turn.

## How can every answer be checked?

The stock JVM is slower on Lanternpay than optimized code is (about 50,000 requests a second), so it cannot answer beside
the instance. Requests repeat in a cycle whose last request empties the ledger; the stock JVM answers one cycle and a
twentieth of the next, to show that responses repeat too; the harness compares bytes with `Arrays.mismatch`.

- The cycle is 100 requests for each flow. I first planned 20. Then the least popular flow would meet five distinct
  payments, its profile would miss ordinary branches, and the warm instance's other payments would exit from it forever:
  an artifact of the cycle, not of real traffic. I reasoned this and did not measure it.
- A thousand shard numbers would need a thousand runs of the stock JVM. The number shows only as `shard=N`, so it is
  blanked in one run's responses and filled in for each instance. A test compares that with a real run on another shard.

## Why not an existing load generator for `serve`?

Debian's `hey` sends one fixed body, which would exercise one flow of 3,000. conda-forge had neither `vegeta` nor `oha`. And
Lanternpay's answers depend on the order of requests, so they can be checked only on one ordered connection. `FixedRateLoad`
is about 100 lines: a timetable, one pipelined connection, latency counted from when a request was due.

## Wrong guesses

- I expected a cache-free start of about 10 s. It took 70 s at first, and 22 s of that was the host's C2, more than the
  optimizer's own 19 s.
- I expected nodes to be nearly idle beside a few instances. Five nodes on the harness's one core used 82 CPU-seconds for
  27,000 publishes, and the pack took 4 s to arrive.

## The method as built

| Term | Meaning |
| --- | --- |
| Full speed | The mean throughput of a cache-free instance on the same traffic and core, over the last 15 s of its run (or the second half of a shorter run). The run goes on until compiler threads, the host JVM's included, used under 2% of its CPU time in that period. |
| Time to full speed | The first moment after the launch of the process from which both the next second and the mean of the rest of the run reach 90% of full speed. Infinite if there is none, or if the instance is below 90% side by side. |
| Lost capacity | That time, less the time that the requests answered until then take at full speed. |
| Floor | What a start would lose with no JIT, interpreter or claims. |
| Canary | An instance that runs first, until it has stopped compiling and the cache has stopped growing. |

| Row | How it is counted |
| --- | --- |
| Lost capacity | Full speed is the run's own steady speed, divided by the mean share of all pairs of its kind. It is infinite if that mean, or its own pair, is below 90%. Just above 90% it cannot be steady. |
| By its own steady speed | In place of full speed, so it forgives slow code. |
| CPU lost to a kind of thread | Its CPU time until full speed. For the service and the collector, less what the answers take of them at full speed. On one core the five add up to the loss, but for time in which the instance slept. |
| Floor | What the service's threads spend outside Java code, and the collector, beyond their steady need; and an assumed 40 µs for each install. All Java code counts as free. |

`--latency` prints the p50, p99 and p99.9 of a plain and a warm start, over the two minutes from
when each listens, at half of full speed. Each connection has a `wrk` process, whose script keeps to a timetable and sends its requests in
order, so that all answers can be checked. A request that an earlier one holds up is timed from when it was due. The run goes on until
all are answered. Nothing is corrected for drift.
