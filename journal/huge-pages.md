# Huge pages by default

**Problem.** A warm instance spends most of its time in C2's code, waiting for loads. Many hosts give transparent huge pages only to a process that asks (`madvise`), and the JVM does not ask. Plain `java` gains as much from asking, so this gain is never the cache's.

All figures are from an Intel virtual machine in that mode, whose `defrag` is `madvise` too, with Temurin 25.0.3.

## Options

Three plain JVMs ran payments on one core, with the serial collector and `-Xmx512m`. Each figure is the answers per CPU-second over 9 s, in percent of a JVM with small pages. These answers were counted, not checked.

| Option | Speed | Cost |
| --- | --- | --- |
| `-XX:+UseTransparentHugePages` | 116 to 119, in five readings | 7 MB more |
| And `MADV_COLLAPSE` for all else that is resident, the metaspace too | 118 | 48 calls of up to 10 ms, 0.3 s in all |
| No flag, and `MADV_COLLAPSE` for what is seven eighths resident: the heap; and the code; and all else | 111; 113; 116, from 98 and 101 | No memory. 126 calls of up to 13 ms, 0.74 s in all |

Collapsing looked the safest, as it takes no memory and changes no size. But it needs Linux 6.1, holds the process's lock on its mappings during each copy, and would have added a quarter to what payments' start loses. The metaspace gained nothing here beside the flag, and 1 to 4 points in a prototype. So the launcher adds the flag, and nothing is collapsed.

## Warm starts, against default flags

`lab compare --default-pages` on payments, small, with one seeder and three starts for each row. Answers were checked. The p99 is of one start's first 20 s at 30% of full speed, where plain `java` had 17 and 22 s.

| | Steady speed, % | Lost s, by its own speed | First answer, s | Memory, % | p99, ms |
| --- | --- | --- | --- | --- | --- |
| The launcher's huge pages | 119, 122, 129 | 2.9 to 3.5 | 2.33 | 96 | 329 |
| `-XX:-UseTransparentHugePages` | 100 to 101 | 3.1 to 3.6 | 2.30 | 94 | 244 |

## What the flag can harm

A test program allocated 200 MB a second at a fixed rate for its first 8 s, with `-Xmx512m`, in a real control group of 1 GiB. Each cell has two runs, with small pages and then with huge ones. A third round shared its cores with other work, so its p99 ran from 6 ms to 11 s, and was higher with huge pages in six of its eight pairs. No JVM was killed.

| Case | Anonymous MB, G1 | Serial | p99 in ms, G1 | Serial |
| --- | --- | --- | --- | --- |
| Nothing special | 128, 126; 133, 135 | 310, 310; 316, 315 | 1.2, 3.1; 5.1, 4.8 | 0.8, 1.2; 4.9, 4.6 |
| The group is full of cached files | 127, 129; 133, 137 | 310, 310; 316, 316 | 1.3, 2.2; 1.0, 1.5 | 0.9, 0.9; 0.5, 0.6 |
| 4,000 threads, 200 frames deep | 377, 356; 366, 357 | 448, 440; 464, 456 | 24, 22; 25, 22 | 20, 19; 173, 51 |
| 300 arrays of 540 KB | 394, 394; 546, 546 | 529, 530; 536, 536 | 2.7, 24; 25, 111 | 0.9, 3.2; 11, 29 |

- **Memory.** Stacks get no huge pages. But G1 gives a large array whole regions, and their unused ends become resident. We first gave the flag where the limit held the whole heap, with 384 MB and a 16th of the heap to spare. That [killed pods](reviews/archives-and-huge-pages.md#found) that fit under plain `java`. Counting the direct buffers and the group's other processes saved those, but of eight JVMs that started under one limit at once, three were still killed. No rule at the launch can know what a service will take, so **under a limit there is no flag,** and `doctor` advises. That leaves the gain to the user in most pods.
- **The first touch** of a huge page took about 5 ms, and the p99 shows it until the heap has been used once. The likely cause is this machine's host, which takes free memory back: with pages that had just held files, huge ones had the better p99. With the serial collector and 4,000 threads, the program was near its limit, and those waits piled up. We accept this cost, since a start's own p99 is far higher.
- **A fragmented host** was not tried, as it would have disturbed the machine's other work. With the kernel's default `defrag`, a thread there waits while the kernel compacts. So the launcher asks `/proc/buddyinfo` whether the heap's worth is free in whole huge pages. That keeps the gain from many hosts that are full of cached files, and `doctor` says so. JVMs that start together count the same pages.
- **What a service can tell.** On JDK 25 and 21, `maxMemory()` stayed the same with G1 and the serial collector. With the parallel one, `-Xmx20m` gave 18.9 MB in place of 20.4, and Shenandoah's changed too. With ZGC, JDK 25 wrote a warning on standard output. Those three get no flag.

A seeder's guard reads its group's usage, so it sees huge pages like any memory. A seeder of shop with `-Xmx256m` in a real group of 660 MiB, which just got the flag by the first rule, stopped seeding and served on at 592 MiB. The flag was already no part of the fingerprint.

**Test.** `faults/launcher/huge-pages-suit-the-host-and-the-limit`.

## The default is gone

**Problem.** The rules above grew to seven, and a tester still found three sets of options with which the flag changed a service's output. It could also exhaust a host that has no limits, and a limit on a parent group hid itself from the launcher. The gain was never the cache's.

| Option | Verdict |
| --- | --- |
| Three more rules | Each JDK has other sizes that it rounds, so the list would never be whole. |
| `MADV_COLLAPSE` from the agent | A feature, and no part of sharing code. |
| **Add nothing, and let `doctor` advise** | Chosen. 190 lines of C went, with the launcher's reader of control groups. |

**Cost.** It falls on services with no memory limit, on hosts in `madvise` mode, until they give the flag themselves. By the timings above, a warm payments goes from 119 to 129% of default `java`'s speed to 100 or 101%. On AMD, payments had 112% and routes 110% with the launcher's flag. These were not timed again, since the flag is the same whoever gives it. Pods with a limit never had it. The lab gives both sides the same pages.

**Test.** `faults/launcher/huge-pages-change-a-services-output`. The case for the rules, `huge-pages-suit-the-host-and-the-limit`, went with them.
