# What an early start loses beyond plain `java`

**Problem.** When 200 instances of payments [start at once on an empty cache](where-the-time-goes.md#the-question-again-at-b534af4c), each leaves 52 s of work undone, and plain `java` 45. We looked for the difference at 160ad050. We found most of it, but no change was a clear gain in time for 0.7.

## The experiment

Six seeders, two for each of three mixes, ran once with `--auto-seed`, while a client recorded their 13,843 entries with the time of each. Each later run published those again at the same pace, to eight starts side by side: two plain ones, and the variants. These had no `--auto-seed`. Runs marked *live* had two real seeders instead.

Each start had one core of a busy machine, at full load, and every answer was checked. With a core each for good, two plain twins left 41 and 49 s undone. So in all runs but that first one, the starts changed cores in a ring each second. Twins still differ by up to 5 s and 6 points, and a single start proves nothing.

*Undone* is the run's length, less the time that its answers take at the plain twins' speed. *Speed* is of the last 35 s, in which entries were still coming. Live runs of payments took the last 20.

## The budget

| Seconds, in runs of 130 s | Plain `java`, 6 starts | Early, 9 starts | More |
| --- | --- | --- | --- |
| **Undone** | 41.5 | 47.8 | **6.3** |
| The follower: decrypting, inflating and copying entries | | 0.9 | 0.9 |
| The gate: looks 0.4, installs 0.25, and filing, claims and sampling | | 1.7 | 1.7 |
| C1, which also compiles the agent | 2.5 | 2.9 | 0.4 |
| The VM's thread | 2.1 | 2.3 | 0.2 |
| C2 | 20.6 | 19.4 | -1.2 |
| **The rest: its code runs at 94.9%** | | | **4.3** |

The rest is a difference, but 5% of the 85 s that follow the warm-up come to the same. Of 3,900 installs only about 65 were lost again.

**The seeders spare it almost nothing.** Its C2 is through after 45 s. A seeder has the same core, waits for its profiles and records its compiles, and so needs about 100 s. The instance thus compiles 1,800 methods before their entries come, and keeps that code. It ends with its own callers and the seeders' callees, and that mixture is slower than plain `java`'s code. We did not find out why.

## What we tried

[One patch](patches/variants-of-an-early-start.patch) has most of these. Each row is from one run, beside the unchanged starts of that run.

| Variant | Starts | Undone beyond plain, s: unchanged; variant | Speed: unchanged; variant |
| --- | --- | --- | --- |
| C2 stays braked while the pack is half-made (live) | 1 | 3.1; 23.1 | 105; 81 |
| Callees go in without a profile (live) | 1 | 1.8; 4.7 | 93; 88 |
| A callee needs 4,000 calls in place of 1,000, and no brake | 1 | 2.0; 4.3 | 98; 93 |
| No brake while the pack is half-made | 1 | 2.0; -0.8 | 98; 99 |
| The same (live) | 1 | 1.8; 0.8 | 93; 98 |
| No brake from then on | 1 | 6.1; 6.1 | 91; 92 |
| That, and a look only every 200 ms (*calm*) | 1 | 6.1; 2.5 | 91; 92 |
| Calm, and it installs nothing more | 2 | 7.0; 2.6 | 93; 97 |
| An entry replaces what C2 compiled after the first install, but no recursion | 2 | 5.4; 2.4 | 93; 93 |
| It replaces all but recursions | 2 | 4.4; 4.2 | 94; 96 |
| The same, calm | 2 | 4.4; 2.8 | 94; 95 |
| It replaces all | 1 | 10.5; -0.2 | 93; 97 |
| The same, with no brake | 2 | 10.5; -0.1 | 93; 101 |
| **It replaces all, calm** | 2 | 7.0; **0.2** | 93; **98** |
| Again | 3 | 7.1; **0.0** | 96; **98** |
| [The same, only in a start whose C2 is behind](patches/entries-over-own-code.patch) | 3 | 3.0; 2.1 | 95; 98 |

Calm looks take 0.3 to 0.4 s off the gate. The rows that leave 300 to 500 methods to the instance's own C2 gained little speed, and those that leave 40 to 170 gained two points or more on average.

The last row's patch also ran once on documents, with JDK 21 and live seeders, for 110 s. Plain `java` left 53.3 and 51.6 s undone, unchanged starts 60.0 and 53.9, and patched ones 54.9 and 50.2. Their speeds were 98 and 102, 87 and 99, and 98 and 106. C2 was still at work in all of them, so those are no steady speeds.

## Why the last row is not in 0.7

- In its final form it ran once on each sample. On payments it gained 0.9 s, which is within the noise, and still lost more than plain `java`.
- It needs to tell a warm instance from a cold one. A warm one would swap its good code for shared code, which is slower than plain `java`'s in some services. The patch asks for ten methods in C2's queue. With 64 it never took effect, and we did not try a warm instance.
- It replaces the code of recursions, which [the earlier patch](slow-starts-of-a-rollout.md#the-wrong-guess-code-from-before-the-entry) spared. No deep stack has met that.
- Without the brake, a boot's losses use up an entry's chances. A start reported 9 wrong guesses in place of 6. It also reports installs of 1,700 more first variants. Both can change what later packs hold.
- Starts in the middle of a seeding were not timed, nor two cores.

## What stands in the way

At best such a start draws level with plain `java`. Following the seeders costs about 2.3 s with calm looks, and their code spares it 1 to 3 s of C2. To lose less, the hot code must exist within 45 s, which takes a seeder with a head start or more cores.

**Seen on the way.** With six seeders the first heat map came after 46 s, though every seeder's C2 was busy until about 90 s. A pack counts as whole from then on, so later starts take callees without a profile. We did not time what that costs them.

## Wrong guesses

- *The brake holds an early start back.* The first two runs seemed to show that. With the full feed, lifting it alone changed nothing.
- *The extra seconds are the agent's.* A third of them are.
