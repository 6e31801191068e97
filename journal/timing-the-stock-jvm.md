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
