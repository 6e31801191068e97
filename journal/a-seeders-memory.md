# A seeder's memory

**Problem.** With `--auto-seed` any pod may be chosen, and a seeder takes more memory than plain `java`. A Quarkus service with a heap of at most 384 MiB had 251 MiB of anonymous memory under plain `java`. As a seeder it had 350 to 396, and 465 for a moment in one run. In a control group of 320 MiB, plain `java` fitted and the kernel killed the seeder.

All figures are from one run each, at 250 requests a second, on a busy machine with the first version of control groups.

## Options

| Option | Result |
| --- | --- |
| Foresee the need from the heap's limit | Not built. With `MaxRAMPercentage=75`, a pod of 512 MiB has 128 beside a full heap, so no usual pod would seed. |
| Only refuse to bid | At a start nearly all the room is free, whatever the service will take. It still spares small pods, and running instances that have grown. |
| Stop with 48 MiB left | The pod of 320 MiB stopped at about 260, **and was killed all the same.** The guess was that stopping ends the growth. But C2 had been kept waiting, and then compiled all that was hot. |
| Stop with 96 MiB left | It stopped during its boot, peaked at 286 and settled at 274. Plain `java` settled at 256. |
| The same, but let a compile use that reserve for 5 s | Chosen. A pod of 512 MiB then seeded to the end, and one of 384 stopped, peaked at 342 and served on. With 48 MiB and no such patience, one compile had stopped a pod of 512. While C2 waits, or with under 24 MiB left, it stops at once. |

Before it judges, a seeder has the C library give back its free pages. At the end of a seeding, that was 45 MiB.

Room is the limit less the group's use, with cached files counted as free. The agent reads the files itself, as the JDK's reader of control groups would start classes that read settings once.

## What it costs

A seeder reads a few small files four times a second, and an instance once for each bid. A pod needs 160 MiB of room to bid, so pods under about 200 MiB never seed. A build that has only such pods stays cold until one larger instance seeds it, and `status` says why.

A seeder that has stopped keeps its profiles. One compile can take more than the reserve. Heap that the JVM has yet to touch does not count as used. So a service whose heap later grows to fill its limit can still be killed for what its seeding left.

A tester later measured what stays, with the shop sample, the serial collector and a limit of 320 MiB. The limit was a folder of files that followed the process's anonymous memory, so nothing was killed. Plain `java` peaked at 283 MiB. The seeder stopped late in its boot, and still reached 332 and 341 in two runs, **so a real limit would have killed it.** It kept 31 MiB more metaspace and 21 MiB more code than plain `java`. With G1 and 384 MiB it peaked at 379, and plain `java` with that heap at 323.

## A tight pod bids after its boot

With under 384 MiB of room, an instance now holds its bid until it has grown by no more than 4 MiB in 10 s. It gives up as soon as under 160 MiB are left. So shop in a small pod never takes a seeder's memory, and a small service in the same pod still seeds.

These are shop's peaks of anonymous memory in MiB, in single runs of 130 to 170 s at about 80 requests a second on a busy machine. The limit was again a folder of files, so no kernel enforced it. No seeding ran to its end in that time.

| Limit, collector, heap | Plain `java` | Before | Now |
| --- | --- | --- | --- |
| 320, serial, 160 | 305 | 334 | 318 and 311, did not bid |
| 384, G1, 192 | 315 | | 336, did not bid |
| 448, serial, 224 | | | 367, seeding |
| 512, serial, 384 | | | 366, seeding |
| 512, G1, 256 | | | 411, seeding |

Options that were not built:

- Asking for more room to bid would leave small services in small pods cold.
- Making every pod wait would cost ordinary services the code of their boot.
- A reserve that grows with what the seeder has taken does not help where the heap fills after the seeding.

**Cost.** A tight pod seeds at least 10 s later, and misses code that only its boot runs. A job that ends sooner does not seed there without `--seed`. An instance that does not seed still had 6 to 21 MiB more than plain `java`, which can be over 5% of such a pod.

**What stays.** A pod that starts with 384 MiB of room, or that grows again after a quiet spell, can still be killed for what its seeding left. A program that ran `javac` 40 times and then filled its heap peaked at 460 and 462 under plain `java`. As a seeder that stopped, it reached 494 and 488, past limits of 484 and 486. With 10 runs of `javac` it fitted. That margin is too thin for a steady case, so there is none.

## The account

A script ran each service on one core of a busy machine, with the serial collector, `-Xms16m -Xmx384m`, small pages and native memory tracking. It sent requests at a fixed rate, and compared the answers with plain `java`'s. Figures are MiB of anonymous memory, from single runs.

| Extra over plain `java`, before | Payments | Catalog | Shop | What was done |
| --- | --- | --- | --- | --- |
| The heap | 35 to 112 | 42, and later 341 | 1 | Two changes below |
| Metaspace, mostly profiles | 17 | 28 | 39 | Nothing |
| The code cache | 17 | 23 | 27 | A loop over the rows |
| The C library's memory in use | 37 | 29 | 25 | Freed arenas go back |
| Its free lists, in plain `java` itself | 49 | 71 | 77 | The same |

**Freed arenas.** C2's largest compile takes 40 to 58 MiB in plain `java` too, and the C library keeps that for good. A seeder now returns it twice a second, which took 41 MiB off payments at 60 s. Paced by the clock, that hardly ran beside shop's eight busy threads, so it goes by processor time. Plain `java` can have this gain too: with `-XX:TrimNativeHeapInterval=500` payments peaked at 150.

**A loop over the rows.** C1 unrolls the search for a receiver's row, at 440 bytes for each call and cast with eight rows. `RowLoops` has it emit 61. At 60 s that took the code cache from 31 to 22 MiB on payments, and from 52 to 33 on shop.

**A cubic analysis.** Catalog once went from 376 to 640 MiB in 2 s. We suspected the writing of profiles, and were wrong: thread dumps showed `secrets/Flow` in a class's initializer. The table for a switch on an enum has that shape, with a handler for each constant, and one of 300 constants allocated 2.4 GB. Variables that are never loaded now keep no sources, and the jump has not come back.

**Old garbage.** The serial collector of JDK 25 enlarges the old generation up to its limit before it collects it, and entries and class files live just long enough to get there. A seeder now collects a small heap that has grown, for 1% of the time at most. Payments' heap ended at 48 MiB in place of 167. Each such pause took 80 to 290 ms.

**The last compiles.** A stopped seeder at rest was within 10 MiB of plain `java` in the case with the late heap, but one compile then took 25 more. It now has C2 give up a compile when the room runs out, and inline little while room is tight. At first that also hit innocent small compiles, which then never get C2's code, so a compile must have been seen twice. HotSpot's `MemLimit` was not tried, as it is fixed at the start.

| Peak | Plain `java` | Before | Now | Of plain |
| --- | --- | --- | --- | --- |
| Payments | 180 | 272, unfinished | 200 | 111% |
| Catalog | 255 | 355, unfinished | 341, 351 | 134, 138% |
| Shop, unfinished | 365, 367 | 440 at 245 s | 427 by then, and 481 by 500 s | 132% |
| Payments with G1 and two processors | 218 | Not run | 346 | 159% |

The column "Now" also has a seeder's extra threads for C2, each of which keeps an arena of the C library's.

**What stands in the way.** On catalog: 29 MiB of profiles, 34 of heap for 10 more of live data, and 16 of code. On shop, the C library holds 73 MiB beyond what is in use. G1's run was not taken apart. Profiles cannot be freed, as frames and code point into them. Fewer rows, or no profile for a first call, would trade the fleet's code. An instance that does not seed was not looked at.
