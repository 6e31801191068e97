# Where a seeder's time goes

**Problem.** A first release [took longer to seed](steady-speed-with-contexts.md#what-it-shows) than at cd585b2e, nobody knew why, and the next release took 46% of that.

We logged each compile with the processor time of C2's thread, and read each thread's time on a core and in the kernel's queue from `schedstat`. Unless a table says otherwise, its rows are single runs with `--auto-seed` on two cores of a busy machine, and every answer was checked against plain `java`'s.

## Before, at 196bc641

| Seconds | Payments, 2,400 requests a second | Shop, 800 |
| --- | --- | --- |
| The boot and the wait | 18 | 57 |
| From there to the last entry | 79 | About 330 |
| Of those, C2 on a core: the floor for one thread | 49 | 124 |
| C2 ready, but without a core | 21 | 144 |
| C2 without work: pauses, and waiting for the reader | 9 | About 60 |
| The quiet before it says that it is done | 25 | About 95 |
| The reader's processor time, beside C2's | 10 | 33 |

An heir had saved all within two seconds of its last compile, and our hooks are under 1% of C2's time. So a seeding waits for C2, and C2 waits for a core. The kernel divides the cores by threads, and shop has eight busy ones until its hot code is there. C2 got a quarter of a core in that time.

Payments' 49 s were 24 for hot methods, 13 for lukewarm ones, 6 for code that had folded a private static, 3 for callees that were [compiled twice](a-stopped-seeder.md), and 3 for other repeats. The methods of the heat map took only 10.

At cd585b2e the wait was as long, C2 took 39 s, and the seeder was done after 104 s in place of 122. The double compiles, which [are gone](half-made-packs.md), explain a third of that. We take the rest for the larger compiles that guessed receivers bring. The lab's 35 to 70% also had its own changed rule for vouching in them.

## More threads for C2

A process may not raise a thread's priority, and cannot undo lowering the service's. But it can have more threads. `ExtraCompilers` lengthens two of the VM's tables and raises its limit, and the VM starts and ends the threads by its own rules. A flag at the launch would have changed every instance.

C2 gets two fifths of the threads that want a core, at least two on two cores, and at most four. The reader's own time in the kernel's queue tells how many want one. `LargeCompiles` lets only one compile of over 2,000 instructions run at a time.

| Seconds; before, then after | 50%, 90% and 99% of the hot time have an entry | Last entry | Done |
| --- | --- | --- | --- |
| Payments | 22, 55, 61; 18, 36, 48 | 97; 60 | 122; 77 |
| Its heir | 5, 21, 34; 4, 13, 25 | 50; 31 | 51; 32 |
| Shop, when C2's share was a third | Not logged; 95, 193, 209 | About 385; 267 | 482; 334 |
| Its heir | Not run; 14, 41, 92 | 150 | 151 |

The hot time is by each seeder's own last heat map. On one core, shop had 5,587 entries after 400 s in place of 3,384, and had served 5% fewer requests.

At 5a5564ba payments and its heir were done after 80 and 39 s. The README's steps took shop on three nodes to 15,182 entries in 339 s, and then to a warm start. All 208,315 and 23,210 answers were plain `java`'s.

**The lab saw less.** e54af42b and 4163baf7 ran side by side on a machine of 32 cores, which they kept busy. We suspect that two of its cores are one core's two hardware threads, and did not check.

| `lab releases --shape usual`; before, then after | Chains | Nine tenths of the entries, s | Done, s | Not served, s | Speed |
| --- | --- | --- | --- | --- | --- |
| Payments | 5; 3 | 73 to 79; 62 to 65 | 92 to 103; 80 to 84 | 15 to 20; 20 to 21 | 104 to 113; 103 to 105 |
| Its heir | 1; 2 | 44; 35, 38 | 46; 37, 41 | 11; 10, 11 | 104; 103, 105 |
| Payments with two seeders | 1; 1 | 67; 62 | 84; 79 | 20; 24 | 101; 110 |
| Shop | 1; 1 | | 341; 327 | | |

The time ran out before the other chains were judged. Each speed there is from one pair, so `lab compare` then timed five seeders of payments on each side, with ten pairs on one core: 102.0% of plain `java` before, and 101.2% after, with seeders from 101 to 102 and from 100 to 103.

**Cost.** Payments' peak memory with a fixed heap rose from 377 and 372 MB to 400 and 392, before a seeder returned what its compiles had freed (e7ab9bac). So a container with under 256 MiB of room gets no extra thread. A service with one busy thread has two thirds of a core in place of a whole one, for a shorter time.

## An heir

- It passed over changed and new methods whose profiles were still thin, and said that it was done. It now comes back to them each second while they are called, 20 times at most, and lists the lukewarm once more at the end.
- Its sweep takes first the methods that are still called, since a young heat map had left 15% of the hot time to the sweep. We did not time that by itself.

An heir still takes 42 to 50% of its first release's time, and the gate of 35% is missed. The threads help both alike. Payments' heir uses about 55 s of processor time in its 32 s on two cores: about 24 in C2, 17 in the service, 7 in the reader and 5 in C1. Half of C2's goes to the sweep, where 3,300 tiny methods take 0.8 ms each. Only less work can shorten that.

## What failed, and what is left

- **Hiding private statics before the first compile** ([the patch](patches/hide-statics-ahead.patch)) cut payments' refused compiles from 147 to 69. But the largest stayed, since they hold objects that might lead to a handle, and the seeder was no sooner done. On shop it stopped C2 for 21 s, and the heap grew by 350 MB.
- **More threads on one core beside one busy thread.** At full load, payments' hot methods were through after 106, 90 and 75 s with one, two and three threads, and its peak memory was 369, 409 and 419 MB. These were single runs without turns for large compiles, and the third had the fastest core. We left it at one for the memory's sake.
- **The quiet** is a fifth of a first release's time, and brings no entry. We kept it, because the heat map ripens in it.
- **Two thirds of the hot list** are callees that end up inlined, and are compiled first only to learn their size. An estimate of that size could put the hot code first. Not built.
- *An heir got no profiles because its predecessor's exit gave up on them.* A node that was paused for 6 s at that exit lost them in none of four runs. The cause of that one report is still unknown.
