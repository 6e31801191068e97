# What the redesigns after ad5bf258 cost

**Problem.** Refusing [large frames](stack-depth.md) leaves hot methods to the local C2, [the roots](roots.md) take more hashing, and a seeder now compiles all that is hot
once its [evidence](evidence-for-await.md) has come. None of that had been timed on a quiet machine.

All runs are of payments with the serial collector, one core to a start, on a virtual machine of 32 cores that ran nothing else. The two commits alternated, and every answer was checked.

## One seeder each

Four runs of five starts, with `--quick --seconds 40`. Only the first had twins; the others go by the gauge.

| | Steady speed, % | Seconds lost, by its own speed | Our CPU, s | First answer, s | Entries | Pack |
| --- | --- | --- | --- | --- | --- | --- |
| ad5bf258 | 90.5, 92.3, 89.7, 91.8 | 6.8, 5.4, 5.4, 5.6 | 0.95, 0.64, 0.63, 0.65 | 3.6, 2.6, 2.7, 2.6 | 2,139 | 4.5 MB |
| ba518914 | 83.9, 86.1, 85.5, 83.0 | 5.2, 5.2, 5.2, 5.2 | 0.89, 0.85, 0.86, 0.89 | 3.0, 2.8, 2.9, 3.0 | 4,174 | 6.1 MB |

## Many seeders

Three runs of four seeders at once, by the command in [the figures](figures-of-earlier-releases.md#this-release). The machine was then nearly full, and starts lost more. In each run of dad054ef, two seeders were of a
scratch build without the rule for frames.

| | Steady speed of each seeder, % | Mean | Seconds lost, mean | Entries |
| --- | --- | --- | --- | --- |
| ad5bf258 | 89.2, 87.7, 86.8, 90.8, 89.2, 89.6, 87.3, 88.6, 87.3, 88.0, 89.8, 88.6 | 88.6 | 8.7 | 1,979 to 2,071 |
| dad054ef | 85.6, 86.2, 86.3, 83.2, 84.3, 85.6 | 85.2 | 6.1 | 4,249 to 4,303 |
| The same with any frame; unsound | 82.4, 86.2, 84.5, 88.1, 86.2, 89.0 | 86.1 | 6.2 | 4,265 to 4,338 |

**Wrong guesses.** One seeder each suggested a cost of seven points, and many say three or four. We blamed the rule for frames, but lifting it gave back one point, which is within the spread.

**Not found.** The rest is unexplained. The pack has twice the entries, probably because the seeder now finishes its sweep of lukewarm methods, which a signal used to cut short. That may be why
the start is better. It may also cost steady speed, as those methods have thin profiles, and the local C2 does not inline callees that have shared code. The lab also ends a seeder's traffic by a rule of its own now.
None of these was timed alone. Other samples, G1, and what [the round between peers](packs-need-a-majority.md) adds to a boot were not timed.
