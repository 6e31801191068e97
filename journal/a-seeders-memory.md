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

A tester later measured what stays, with the shop sample, the serial collector and a limit of 320 MiB. The limit was a folder of files that followed the process's anonymous memory, so nothing was killed. Plain `java` peaked at 283 MiB. The seeder stopped late in its boot, and still reached 332 and 341 in two runs, **so a real limit would have killed it.** It kept 31 MiB more metaspace and 21 MiB more code than plain `java`. With G1 and 384 MiB it peaked at 379, and plain `java` with that heap at 323. Asking for more room to bid would spare such pods, but leave small services in them cold, so it is not done.
