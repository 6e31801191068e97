# A seeder under traffic, and the order of its compiles

**Problem.** At 1,000 requests a second on one core, a seeder of payments had a p99 of 22.8 s in its first minute, and plain `java` 8.7 s. [The wait](profile-first.md) was the suspect.

## Where the time went

| Payments on one core | Requests a second |
| --- | --- |
| C2's code | 14,000 |
| C1's code that only counts calls | 3,100 |
| C1's code that profiles; with a seeder's eight rows | 1,450; about 900 |

The wait took 10 s. The half minute after it was worse: C2 and the reader took over half of the core, while thousands of hot methods went on profiling. The time is spread flat, with no method above 1%.
So relief for "the few methods with a million calls" could not have helped.

## The design

`seeder/FullProfiles` hooks the reports that C1's code makes to the VM. A method whose profile is full, and for which C2 has no time, gets the code that only counts.
We chose that over C1's code with no counters, because the VM takes it on to C2 by itself. Nothing has to keep a list, and a seeder whose reader dies still gets to full speed.

## The order of compiles is worth four points

The first versions made slower code. Steady speed is in percent of plain `java`, for payments in the small shape, by `lab compare` with one core for each seeder and every answer checked.
Each cell is a mean, with its number of seeders. Seeders of one variant spread by 2 points either way. Compare only within a column.

| After the wait | Quiet machine | Quiet machine | Busy machine | Busy machine |
| --- | --- | --- | --- | --- |
| Methods profile until C2 takes them | 98.1 (4) | 99.0 (9) | 100.8 (6) | 100.9 (2) |
| They stop at 5,000 calls, and all join C2's queue | | 94.4 (8) | 98.0 (6) | |
| The same after a far longer wait | | 93.7 (8) | | |
| They stop at 50,000, and all join | | 96.8 (9) | 101.2 (5) | |
| They stop at 5,000, and join by chance when under 16 wait | 95.7 (4) | | | |
| **They stop at 5,000, and need 2,048 calls for each that waits** | | | | 101.8 (3) |

We first blamed the thinner profiles, but the longer wait won nothing back. The cause was the order. The VM raises C2's thresholds with the length of its queue, so the most called methods get in first, and callees mostly
precede their callers. Code that only counts is exempt from that rule. Within the queue, the VM prefers any method with a loop. Our explanation is that callers then came first, and inlined all below them, since C2 stops only at a callee that has large code already.
The pack grew by 3%, and raising that limit made it worse.

## What it gains

A script sent payments 1,000 requests a second from its first answer on, timed each from when it was due, and checked every answer. The JVM had one core of a busy machine.

| p99 of the first minute, s | Each run |
| --- | --- |
| Plain `java` | 6.7 |
| A seeder before | 18.6 |
| A seeder now | 8.5 |

The wait itself is as slow as it was, so requests beyond about a fourteenth of full speed still queue during it. The seeding takes as long as before. Shop was not timed with this design.
Starts from these seeders lost 2.5 to 3.4 s, and from the earlier ones 2.0 to 2.9 s. They dropped as much code and had packs as large, so we take that for noise, but have not shown it.

## What else was tried for steady speed

Each was added to the row that is named, in the same run. None was kept.

| Change | Without; with | Pack, MB |
| --- | --- | --- |
| [No large method is inlined](patches/cold-calls.patch) where the counts along the way give under 1,000 calls; 4,000 | 95.7; 94.1 (3); 94.1 (5) | 10.5; 9.4 |
| That at 2,000, and elsewhere twice the depth and size, from a twentieth of the calls | 95.7; 92.1 (3) | 12.4 |
| That at 1,000, and profiles are full at 30,000 calls during the wait | 95.7; 91.9 (4) | 10.6 |
| `InlineSmallCode=1000` | 95.7; 93.5 (4) | 9.0 |
| `InlineSmallCode=5000` | 94.4; 90.8 (7) | 12.5 |
| No unrolling, unswitching or partial peeling | 95.7; 96.5 (3) | 10.8 |
| Unsound, as a bound: `--public '*'`, AVX-512, boxes and callees' escapes | 95.7; 97.6 (4) | 10.7 |

So more inlining loses, and less loses too. The first and fourth rows shortened the seeding by a tenth to a quarter, which is not worth two points for good. All our restrictions together cost about two.
These ran before the order was mended, and may come out otherwise with it. The patch needs a call of `ColdCalls.install` where the wait begins.

[A strict order by the graph of calls](callees-first.md) came later. **Not tried:** merged profiles, and a choice among seeders. The best of nine was 3.6 points above their mean, but one pair's noise is part of that.

## The small shape's gap

A run that crossed cores with collectors did not end in time, so this is not settled. One part is known. At an age of 40 to 65 s the agent still took 5 to 7 ms a second by the clock, for a trickle of installs.
That was 2% of an instance that had a third of a core.

## Bounding the first minute

Each JVM had one core of a machine that ran 14 or 21 of them at once, and got 1,000 requests a second from its first answer on. Each was timed from when it was due, and the answers were compared with plain `java`'s. The cells are the p99 of the first minute in seconds, in three runs. [A patch](patches/variants-of-profiling.patch) has the variants.

| | Payments | Catalog | Entries saved at 85 s: payments; catalog |
| --- | --- | --- | --- |
| Plain `java` | 15, 13, 10 | 25, 21, 20 | |
| A seeder without [the loop over the rows](a-seeders-memory.md#the-account) | 39, 33, 30 | 39, 38, 36 | 3,030; 1,820 |
| **With it** | 32, 29, 27 | 35, 31, 34 | 3,070; 2,020 |
| A share of the calls: each method profiles only its first 5,000 | 37, 37, 33 | 29, 28, 28 | 2,820; 1,860 |
| Giving way: the wait ends early while the cores are full | 39, 36, 35 | 39, 29, 31 | 1,680; 1,910 |
| Giving way: C2 gets work only a third of the time | 19, 16, 18 | 26, 27, 26 | 2,010; 1,080 |
| A quarter of the traffic | 2.9, 2.5, 1.8 | 6.4, 5.2, 3.1 | 3,360; 3,100 |

The entries are medians. An earlier set of runs had only one thread for C2. There the seeder had 16 to 26 s on payments against plain `java`'s 8 to 12, and 14 to 18 s on catalog against 9 to 13. With no wait at all it had 23 to 40 s on payments, and without contexts 15 to 19.

We expected the wait to be the cause, but shortening it makes the latency worse. After it, C2 and the reader take over half of the core, and 18 s of C2's work had not yet made payments keep up, where 15 s do in plain `java`. So the latency is bought only with seeding time. Resting C2 comes near the gate of 1.5, and makes a third to a half fewer entries, so it was not kept.

Less traffic is the one way that costs nothing: the seeder then had a far lower p99 than a plain JVM with the whole traffic, and as many entries or more. So an instance offers a load balancer a weight of 25% until its hot code is there. A service with little traffic will wait longer for its profiles.

**Not built:** dividing the profiling among seeders. It needs merged profiles, and could only shorten the wait. The variants' steady speed was not measured.
