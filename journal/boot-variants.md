# Entries that wait through the boot

**Problem.** Halfway through shop's boot, `explain` listed 464 methods whose entries waited, and they were the boot's hottest. The seeder has one profile for the boot and the traffic.
So `ConcurrentHashMap.get`, and all that inlines it, tests for a key class of Jackson's, and waits until the instance has loaded that. Meanwhile such a method ran in C1's code with profiles, and often went on to the local C2,
whose code then kept the entry out.

Both designs below were built.

| Design | How it works |
| --- | --- |
| Boot variants | While classes still come, the seeder has C2 compile each method at 2,000 calls and at each tenfold, publishes that under a routine of its own, and goes back to profiling. An instance installs it, and displaces it once the serving entry holds. [The patch](patches/boot-variants.patch) has it. |
| Stopgaps | A method whose entry waits gets C1's code that only counts, from which the JVM does not go on to C2. That ends with the wait, at a million calls and turns of loops, or 3 s after code has stopped coming in. |

The figures are medians from [alternating starts](shortening-a-start.md) on one core, in seconds.

| | Neither | Stopgaps | Boot variants | Both |
| --- | --- | --- | --- | --- |
| Quotes beside OpenTelemetry: the first answer | 15.4 | 13.2 | 12.0 | 12.4 |
| The 12,000th | 23.8 | 21.2 | 19.5 | 19.9 |
| C1 and C2 | 5.1 | 2.5 | 1.8 | 2.1 |
| Entries | 13,745 | 13,745 | 24,084 | 24,084 |
| Shop: the first answer | 10.6 | 10.7 | 10.7 | 10.0 |
| The 10,000th | 20.8 | 21.0 | 21.3 | 20.7 |
| C1 and C2 | 1.5 | 1.4 | 1.3 | 1.1 |
| Entries | 15,286 | 15,286 | 21,091 | 21,091 |

**Decision.** Stopgaps. They give about two thirds of the gain where there is one, for some fifty lines and no entry. Boot variants were better by another second beside OpenTelemetry, within overlapping ranges.
But they take 30 to 75% more entries, which a herd pays for on the nodes' links. They did not lengthen seeding. Steady speed was not timed in this run.

**Next.** Boot variants only for the methods whose serving entry claims a later class would be about 500 entries.
