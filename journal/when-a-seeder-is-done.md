# When a chosen seeder is done

**Problem.** A chosen seeder has nobody to vouch for its traffic, and since [`await --auto-seed`](one-state-of-seeding.md) its guess passes a gate. It took any 3 s of CPU time without new code for traffic, so a pod that only collected its garbage finished. An heir took the calls of a long boot for it. And in [one rollout](where-the-time-goes.md) a build had 94% of its entries after 85 s, and was not seeded by 129 s.

## What counts as traffic

| Option | Verdict |
| --- | --- |
| A least share of a core | A service with thin traffic would never finish. Not built. |
| The CPU time of the service's threads | Chosen beside the samples. It is the process's time less that of the JVM's threads and ours. It needs a walk over all threads, and thin traffic takes long to add up. |
| Many different methods run | A large boot with small requests would never finish. Not built. |
| Samples that find a thread in C2's code for the service | Chosen. The heat map takes them anyway. |

A first release's seeder needs 32 such samples from at least 7 s after its last new code, or 3 s of its service's threads, beside what it needed before. Busy payments gives 130 to 190 a second, and the quiet spell is 10 s at least, so that costs it nothing. An heir skips the quiet spell only if it has run most of the last release's hot methods, and has had 32 samples in the last second. We briefly let a quarter of a core do in their place, and an heir then finished in its boot in two of three runs. We suppose that compilers' threads which had just ended were counted as the service's.

The quiet spell is a quarter of the seeder's age. That age is now at most its CPU time, so an idle hour no longer adds a quarter of an hour.

Payments ran with `--auto-seed` and the serial collector on one core, on a crowded machine. Each pair ran at the same time. *Old* is 74232d59.

| CPU seconds until done, and entries | Old | New |
| --- | --- | --- |
| A first release | 77.9, 73.4; 6,632, 6,634 | 78.4, 67.7; 6,658, 6,640 |
| Its heir | 50.7, 55.9; 6,568, 6,582 | 58.2, 53.9; 6,596, 6,617 |
| Idle for 240 s, and then busy | 141.8; 6,666 | 64.9; 6,677 |

The first two rows differ by less than their runs do. We did not time the code that these seeders left. These runs were of the samples alone, and the threads' time can only end a wait sooner.

**A wrong guess.** We first took the samples alone, as every busy service seemed bound to spend some time in its own code. A model tester's service that compresses its answers then [finished after 363 s in place of 28](bugs/seeder-that-compresses-finishes-late.md). Samples also miss lambdas that the JDK's streams have inlined.

## The late seeder

We traced three cohorts' seeders, which started 3 and 10 s after the first. One had all its code saved after 61 s, and said so after 79 s. It had left the lukewarm methods to the others, so it counted 1,240 methods where another had 2,520. Its usual trickle then passed for 5% of growth, and its quiet spell began anew.

Methods that a seeder leaves to others now count as its own. In the next run all three counted about 2,800, and were done 4 to 13 s after their sweeps, at 61, 70 and 73 s. Each version ran once.

That rollout also had three cohorts, and at its commit a seeder with a short sweep fell back on the quiet spell. After growth at 105 s that lasts until 131 s. So this cause fits, but no trace of that rollout exists. A seeder that replaced one in its partition would fit too.

## What remains

- The service's own work passes for traffic, if it goes on for 7 s after the last new code: a busy timer, a very long boot, or some minutes of health checks. [No sensor can tell](evidence-for-await.md) those from requests.
- An heir that is busy in a boot which has run most of the last release's hot methods still finishes without the quiet spell.
- Traffic that ends within those 7 s leaves the seeder unfinished until more comes.
- The JVM's threads are known by their names, so one of a later JDK's may count as the service's.
