# A bad cache can delay a start on one core by more than 200 ms (open)

**Found by** a model's check of the promises, before e0f0cbc.

**Shows as.** [The figures](../../docs/figures.md#a-dead-cache) have today's delays. The medians keep the 200 ms. On the stock JVM, a cache that dies in the pack misses them at the p99,
and two plain starts differ by too much to settle the other kinds.

**Cause.** No thread of the service waits. Once a node answers, the agent loads its classes, hashes the build and checks what has come, on the service's only core.

**What the other fixes cost.** Nothing that shows. In three alternating runs of 72 rounds, the median delays in ms were:

| | Dead | Silent | Cut off |
| --- | --- | --- | --- |
| Stock JVM, e0f0cbc | 41, 66, 59 | 49, 70, 64 | 152, 152, 150 |
| Stock JVM, 9948bc1 | 62, 59, 63 | 55, 73, 63 | 154, 168, 143 |
| Small runtime, e0f0cbc | 14, 15, 18 | 14, 15, 15 | 14, 14, 16 |
| Small runtime, 9948bc1 | 15, 17, 19 | 15, 19, 19 | 16, 16, 20 |

**What failed.** A niceness of 19 for the agent's threads. In 40 rounds on one core of a loaded machine, it cut the median delay with a cache that dies in the pack from 193 to 34 ms,
and the slowest from 537 to 329, where two plain starts differed by up to 355. But with a sound cache a busy service then got no code at all: three runs of 5,000 requests installed
nothing and took 6.5 to 7.7 s, against over 1,800 methods and 2.8 to 4.2 s. A thread needs a privilege to take its priority back.

**After [the work on the agent's cost](../a-cheap-agent.md).** Three alternating runs of 112 rounds, on 16 cores of a quiet AMD EPYC machine. A plain start took 814 to 945 ms. *Cut off* breaks each connection
after 100 KB, and *late* dies for good after 1 MB. Each cell has the three runs, in ms.

| | | Plain again | Dead | Silent | Cut off | Late |
| --- | --- | --- | --- | --- | --- | --- |
| Median delay | ad5bf258 | 0, -3, 3 | 56, 81, 72 | 53, 69, 64 | 137, 151, 146 | 199, 216, 195 |
| | 5820340d | -2, 1, -2 | 53, 33, 41 | 44, 34, 44 | 155, 139, 115 | 88, 82, 62 |
| Its p99 less plain `java`'s p99 | ad5bf258 | -5, 8, 22 | 82, 100, 45 | 66, 104, 38 | 159, 222, 149 | 387, 396, 239 |
| | 5820340d | 12, 13, -10 | 43, 59, 107 | 84, 16, 21 | 183, 172, 100 | 155, 86, 95 |
| The p99 of the delay in one round | ad5bf258 | 296, 215, 218 | 386, 359, 247 | 349, 384, 226 | 440, 519, 369 | 650, 648, 474 |
| | 5820340d | 283, 266, 202 | 343, 234, 346 | 357, 193, 246 | 442, 404, 312 | 403, 390, 237 |

So the p99 start is now within 200 ms of plain `java`'s p99 in every run, with little slack. By the earlier measure, in the last two rows, it is missed; but so it is by plain `java` against itself.
The early cut has not improved. Of its 130 ms of CPU time, 35 are spent with a dead cache too, 60 go to loading and starting 300 of our classes, and 35 to the compilers.
Each version had its own seeder, so the gain with the late cut may be the newer pack's as much as the agent's.

Two ways to put work off until the pack is whole gained nothing, with seven starts to a core and CPU time as the measure. [No installs at all](../patches/no-installs-until-the-pack-is-whole.patch) saved our threads
75 to 120 ms, and the local C2 then took 90 to 100 more. [Only hot methods](../patches/only-hot-methods-until-the-pack-is-whole.patch) changed nothing, though its 3 s ran out in the middle of those stretched starts.
A proxy that cuts each connection after more than one segment is no dead cache: the download resumes, and ends.

**Not tried.** Low priority on threads of their own, for the start alone. A large guest was not timed again.

**Test.** `faults/claims/start-is-late-on-one-core`, which counts CPU time and is expected to fail. `faults/lib/start-delay` measures by the clock.
