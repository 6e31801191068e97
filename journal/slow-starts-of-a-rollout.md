# Why some starts of a rollout stayed slow

**Problem.** In [each rollout of 800](rollout-that-seeds-itself.md), 35 to 66 starts never held 90% of plain `java`'s speed. Many of them had been launched between second 75 and 130, just after the partition healed.

The speeds below are of payments on one core, in percent of the later starts on the same machine. A group of 25 starts has a standard error of about 1.3 points.

| Launched at second | 0 to 37 | 37 to 75 | 75 to 131 | Later |
| --- | --- | --- | --- | --- |
| First release, b667c736 | 88 to 91 | 97 | 95 to 96 | 100 |
| Next release | 92 to 96 | 98 to 99 | 90 to 94 | 100 |

## The wrong guess: code from before the entry

An early start compiles hundreds of methods itself, while their callees already have shared code and so cannot be inlined. An entry never took the place of that code.
[A patch](patches/late-entries.patch) lets it. In the next release, a third of the machines ran each rule.

| A late entry takes the place of | Starts before second 75 | Methods left to their own C2 | Speed | Starts in the outage; their speed |
| --- | --- | --- | --- | --- |
| No code of C2's | 27 | 426 | 96.9 | 9; 103.5 |
| What C2 compiled after the first install | 25 | 238 | 97.0 | 9; 100.6 |
| All of it | 26 | 58 | 96.6 | 9; 94.2 |

So it gains nothing there, and we left it out. It was not run in a first release, whose earliest starts compile four times as much themselves.

## The cause: seeders that could not inline

The partition had made running instances into seeders. Sorted by how much shared code they had run before, the 44 seeders of both runs fell into two groups.

| Installs before it was chosen | Seeders | Its own speed at the end, of plain `java`'s | Its compilers' CPU time: first release; next |
| --- | --- | --- | --- |
| Under 500 | 30 | 76 to 115%, and one at 55% | 32 to 49 s; 20 to 38 s |
| Over 1,000 | 14 | 66 to 88% | 15 to 27 s; 11 to 20 s |

An instance forbids its own compilers to inline a method that has shared code, since that code collects no profile. When it was chosen it dropped the code, but kept the bans. So it published code that inlined almost nothing.
That code was the newest, and so won wherever an instance had several variants, until the nodes' packs left it out. A revoked instance kept the bans too.

`install/InliningBans` now lists them, and they go with the code. `faults/cluster/revoked-code-is-never-inlined` fails without that.

With that change, at 9f0f4f77, the starts from second 80 to 120 of a first release ran as fast as the later ones, and none stayed below 90%.

## What is left: the first 25 seconds

In that run the 22 instances that started in the first 25 s without seeding ran at 81% of plain `java`, and 16 of them never held 90%. Each had left 1,872 methods to its own C2. At b667c736 that group had run at 89%.
We guessed at the bans again, but [most of it was the brake](half-made-packs.md).

## The rest is the machines

Plain twins that ran side by side on one machine, with the same traffic, differed with a standard deviation of 5%. The twins also run later than the starts that they judge, and without their idle neighbours.
Late starts differed from their twins by 7.5%, which alone puts several in a hundred below 90%. A rollout can now start plain *controls* among its new instances, which are judged in the same way.
