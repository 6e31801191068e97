# Receivers by calling context

**The problem.** Shared code ran at 99% of plain `java`'s steady speed, and nothing made it faster for good. HotSpot keeps one profile for a method, so a call in a helper looks megamorphic to each caller. Table stubs took 3 to 4% of a warm instance's time, and each such call also stops inlining.

## How the samples are taken

| Option | Verdict |
| --- | --- |
| Patch HotSpot's table stubs, and sample every 61st call. The prototype did this, in C. | It needs an instruction of known bytes in each stub, which only one encoding of classes has. It misses a call that C1 has inlined into a caller where it is monomorphic, which is the very case to find. Its table had two million contexts. |
| Use C1's report at every 1,024th call | Not tried. It is too rare, and strictly periodic. |
| A countdown before each virtual call of C1's | Chosen. It is one hook on the assembler, the same in JDK 21 and 25, and 24 bytes for each call. |

A context gets children only while it is mixed, and a call gets a root only once it has had two classes. So payments needs 4,400 contexts and documents 6,500, which is under 1 MB.

A context has six rows. At first a class without a row wore down only the weakest one. A test showed that two classes could then take that row from each other for ever, while five stale ones stayed. Now it wears down all rows, as in Misra and Gries's count.

C1's code from before the hook has no countdowns, and the JDK's helpers are among it. Discarding it would send running recursions into the interpreter. So its level is changed from 3 to 2, and the JVM then replaces it by its own rules.

## What keeps it right

- A guess is C2's own test for an exact class, with the table call behind it. So no count can change an answer.
- The class comes from C2's own factory, whose content is the compile's record. Capture needed one new line, to withhold a class that has no name.
- A class that is not of the type which the call names gets no test. That covers a lost interface, a method whose address is used again, and an inherited profile that lies.
- Rows hold bare addresses of classes. A hook behind `ClassLoaderDataGraph::do_unloading` clears the dead ones, which is before ZGC's handshake and so before anything is freed. A wrong first design packed a class and its count into one word: a thread that lowers the count could then write a dead class back.
- C2 assumes that the code behind a failed test can always be made, but an intrinsic may decline. So only that of `hashCode`, which never does, may stand there.

## What it gains

Each row has one seeder on each side, and two or three warm instances of each. The instances took turns on one core of a busy machine, with the same requests, which were not the seeder's. All had huge pages and the serial collector, and their answers were compared with each other. Speed is requests for each CPU-second, with the row's first instance without contexts as 100. No constant was tuned on any sample: they are the prototype's, or first guesses.

| Sample | Without contexts | With them | Gain | Time in table stubs |
| --- | --- | --- | --- | --- |
| Payments, one commit with the hooks off and on | 100, 98.0 | 101.7, 100.6 | 2.2% | 4.7%, then 1.5% |
| Documents, likewise | 100, 103.5 | 103.0, 107.7 | 3.5% | 3.9%, then 1.3% |
| Payments, 9ac57d25 against 419ce002 | 100, 102.0 | 105.2, 107.0 | 5.0% | 4.0%, then 2.0% |
| Payments, with the heir of that seeder | The same two | 103.6, 102.5 | 2.0% | 4.0%, then 2.1% |
| Documents, those two commits | 100, 101.4, 103.2 | 104.7, 106.7, 106.7 | 4.4% | 3.0%, then 2.2% |
| Routes, those two commits | 100, 101.5, 100.3 | 106.7, 105.3, 103.7 | 4.6% | Under 1% in both |
| Routes, two more seeders | 100, 101.4, 101.3 | 98.9, 103.1, 101.7 | 0.3% | Under 1% in both |

Only the first two rows have this change by itself, and they are from before the last change to how rows are counted. Instances of one seeder differ by up to 8%, so a single row says little. Routes has hardly any table calls, and its first row may be a lucky seeder.

`lab compare` saw no gain on payments: 97.6% of plain `java` with contexts and 98.0% without, from four pairs each that ranged from 91 to 105%. Two larger runs of it on a quiet machine gave no figures, because they did not finish. [A later run](steady-speed-with-contexts.md) timed all six samples.

## What it costs

| | Without | With |
| --- | --- | --- |
| A seeder's peak memory in MB: payments, twice; documents, twice; routes, twice | 406, 375; 353, 367; 303, 305 | 408, 391; 392, 386; 312, 314 |
| Seconds to seed payments in the lab | 67, 89 | 70, 87 |
| Payments' pack in MB; the median start's lost seconds | 10.2; 3.29 | 10.5; 3.37 |
| Compiles of routes that were refused as private | 18, 19 | 25, 30 |

The tables explain under 3 MB of that memory. The rest is probably C2's, for larger compiles. The refused compiles of routes have inlined a private handle of Caffeine's. Such a method is now [compiled once more without guesses](reviews/receivers-by-context.md). A seeder's latency was not measured.

A null receiver now meets C2's null check where it met the table call's, so that fault deoptimizes its frame, as it does at any call that C2 has inlined. One seeder of payments in six refused four compiles in Jdbi for a kept `NullPointerException`. Whether contexts caused that is not known.

## What gained nothing

**Inlining by context.** C2 does not inline a method whose own code is large, and tests make it larger. [This patch](patches/inlining-by-context.patch) lifts that limit where the tree shows that inlining would leave a mixed call with one receiver. Documents ran at 102.9 and 105.3 with it, against 103.0 and 107.7. Payments ran at 97.9, 102.7 and 103.6, against 100, 108.2 and 104.5. The time in table stubs did not fall.

Branches and casts by context were not tried.
