# An early start

An instance that starts before or during the seeding now [loses about as much as plain `java` or less](#a-second-try). The first part of this file is the earlier search, which ended without a change.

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

## A second try

The seeder now compiles the hottest callers first. On one core it publishes from about second 15, and is through at 60.

[A rig](patches/replay-a-seeding.patch) records a seeding and replays it, or runs a seeder. Starts change cores in a ring, and every answer is checked. *Undone* is now a start's CPU time, less the time that its answers take at the speed of the plain twins' last 10 to 25 s. The machines' speed drifts by a fifth within a run, and twins are not always warm by its end, so compare only within a row.

### What changed

1. **The brake counts only installs** of entries that [were not held up](bugs/trickling-entries-hold-the-compilers-back.md). Looks come every 200 ms while entries trickle in.
2. **The wait for a profile is gone.** It served a list in which callees came first.
3. **Entries replace the instance's own C2 code,** once they have come while ten methods waited for C2.
4. **C2 gets a respite** while a seeder's entries keep coming.

On 32 threads of an AMD EPYC, all busy, with three or four starts in each cell and two in the one marked. Each has the mean seconds undone, and the speed in percent. The respite here could outlast the last entry by 2 s, and a byte earned 6 µs.

| Start at second | Plain `java` | Before | 1 and 2 | 1 to 3 | 1 to 4 |
| --- | --- | --- | --- | --- | --- |
| Payments, 0, live | 49.4 | | | 45.5; 106 | 41.9; 107 |
| 0 | 42.9 | 41.4; 102 | 41.5; 102 | 42.7; 104 | 37.7; 108 |
| 15 | 42.6 | 34.3; 97 | | 33.3; 105 | 29.4; 100 |
| 30 | 35.6 | 11.3; 117 | | 9.9; 113 | 2.9; 114 |
| 45 | 46.2 | 18.8; 120 | | 17.3; 123 | 18.0; 120 |
| 0, live, two cores and G1, in CPU seconds | 31.0 | | 28.2; 107 (two) | 30.9; 108 | 25.2; 112 |
| Documents, 0, live | 74.7 | | | 72.1; 103 | 60.5; 109 |
| 20 | 58.7 | 46.8; 103 | | 47.6; 107 | 24.1; 122 |

The starts of a cell differ by up to 8 s and 18 points. So the respite makes the gain. The exchange of code by itself costs up to 3 s at second 0, and gains a few points at most.

On five cores of a busy Intel machine, with one or two starts in each cell, in seconds undone:

| Payments | Before | 1 to 3 |
| --- | --- | --- |
| A seeder that stopped after 500 entries | 8.0, 8.2 | 4.0, 4.6 |
| After 935, the end of its list | 12.4, 12.5 | 9.0, 9.1 |
| All entries come at second 18, as after an outage | 12.2, 12.5 | 11.5, 11.7 |
| A late start | 4.2, 4.8 | 4.3, 4.9 |

Plain `java` left 25 to 29 s in the first three, and had not reached its full speed in the first and third.

### A respite for C2

With 1 to 3, a start still spent half of its core in C2, on methods whose entries came seconds later. C1's code without a profile runs payments at a quarter of its full speed, and documents at a third. That is more than plain `java` serves in its first 25 s.

So each entry from the feed that goes into a warm method earns the time that its compile would have taken. Meanwhile a request for a profile or for C2 gets C1's code that only counts. A method with 200,000 calls and turns is let through, as it may never get an entry. The first heat map ends it all, and so a finished build never has a respite.

[A patch](patches/variants-of-a-respite.patch) has the variants.

| Variant | Result |
| --- | --- |
| Hold only methods without a profile, until the end of the list | Within 3 s either way. The release costs a trough of 10 s. |
| Also hold requests to C2, until the end of the list | 1.4 s less on payments, and 3.6 on documents |
| Let each method have its profile first | Under 1 s less |
| Go on past the list, and let very hot methods through (**chosen**) | 4.6 and 11.8 s less |
| 50,000 or a million calls in place of 200,000 | From 1.3 s less to 5.8 s more |
| 20 µs a byte in place of 6 | 4.3 and 2.4 s less. We took 10, as C2 alone needs 2 to 5, and has half of the core. |
| Hold from the launch, before any entry | 7 s less with a seeder that is through at 33 s, and 9 s on documents. With one that takes 62 s, payments left 9 s more than plain `java`. It is a bet on a seeder that has shown nothing yet. |
| Exchange the code only once entries have stopped | Built, and not timed |

**The respite ends 150 ms after the last entry,** as the brake does. It first lasted up to 2 s, which broke the promise that a silent cache holds no compile back for over 200 ms. Entries come in batches that are 250 to 400 ms apart, so C2 now gets work between them.

That costs a third to two thirds of its gain, or all of it. These ran on the Intel machine, and each figure is one start:

| Start at second | Plain `java` | 1 to 3 | A respite of 2 s | **Of 150 ms, at 10 µs a byte** |
| --- | --- | --- | --- | --- |
| Payments, 0 | 27.3, 30.1 | 29.9 | | 28.6, 29.1 |
| 15 | 30.0 | 15.9 | 11.1 | 12.2, 13.1 |
| 25 | | 11.3 | 11.0 | 11.2, 13.1 |
| 10, live, on JDK 21 | 32.5, 33.3 | | | 24.2, 25.8 |
| Documents, 15 | 38.0 | 23.5 | 6.3 | 16.8, 19.9 |

From second 25, a start without any of the changes left 10.7 s. In its last 10 s it ran at 107% of the row's mean, and the two with all changes at 94 and 98%. From second 30 on the AMD machine that was 117 against 114. We have not ruled out a small loss of steady speed there.

To take back C2's waiting compiles when a respite begins again might recover some of the gain. We did not build that.

### Why a mixture is slow

We did not settle that. With the new seeder and one core, starts that kept their own code ran at 97 to 103% of plain `java`, and those that exchanged it at 103 to 107%. Shared code knows its [contexts](receivers-by-context.md), so a mixture may simply have less of that gain. While the entries come, the two kinds of code also inline differently, so the instance's C2 must compile callees that only the seeder's code calls. That would explain why the exchange alone spares C2 almost nothing at second 0. We took no profile.

### What stands in the way

- **Nothing comes for the first 15 to 30 s.** A start at second 0 is plain `java` until then, and pays 1.5 s for the agent.
- **A slow or stopped seeder leaves no gain.** With the earlier seeder's entries, which had callees first, starts left 27.5 and 28.5 s against plain `java`'s 28.0 and 28.9. With a seeder that stopped after 300 entries they left 27.6 and 29.8 against 26.7 and 27.6. Both had the long respite.
- **A warm instance pays for the feed.** With entries from second 55 on, two left 1.1 s more than plain `java`, and ran at 95 and 98% shortly after.
- **Ten methods in C2's queue is a rough sign of warming up.** HotSpot keeps that queue short, and one start without a respite kept 1,226 methods of its own. A respite in an instance whose pack had code counts as such a sign too.
- **Memory.** At full size an early start peaked at 375 MB, against plain `java`'s 322.

### More wrong guesses

- *The mixture is the loss.* It is C2's time.
- *A hold needs to know where the seeder's list ends.* It did better without.
