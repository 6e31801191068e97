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
