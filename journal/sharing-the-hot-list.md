# One seeder for each cohort, and a hot list that they divide

**Problem.** Each cohort had two seeders. Both compiled nearly the same list in the same order, and [36% of their compiles](where-the-time-goes.md) were dropped as another seeder's. Meanwhile each early start compiled the same methods for itself, so a herd on an empty cache left 115% of plain `java`'s work undone.

## The limit

A seeder of payments on one core has its profiles after 15 to 22 s, and no division shortens that. [Its hottest 900 methods](real-callers.md) then take 9 s of C2 on half a core. About 700 more turn out to be called still, which only a JVM that runs the 900 can know. So dividing the list can bring the hot code 10 to 15 s sooner at best, and a start in a herd still loses most of its first 20 s. That is about half of plain `java`'s loss.

## Three designs

| Design | What it does |
| --- | --- |
| One place | A cohort has one seeder. |
| **One place, and a divided list** (chosen) | Once a seeder sees another's entries, of any cohort, it multiplies each rank by a random number from 4 to 19. A method that another has published goes last. Each still compiles all, for its own service and its own cohort's pack. |
| [Helpers](patches/helpers-share-the-hot-list.patch), against ea15d184 | The first node also offers every third start a share, up to seven. While the cache is empty, such a start profiles as a seeder does, compiles what nobody has published, and then becomes a receiver again. The seeder alone sweeps, draws the heat map and ends the round. |

A helper's share is only a preference. Methods fall into 16 lots by their hashes, and a rank grows with the distance between its lot and the share's number. So nobody waits for a holder that is dead or late, and no share needs a lease.

## The herd

`lab rollout java` started 21 instances of payments in three cohorts at once, beside six plain controls and three nodes, on a quiet machine with 32 threads of an AMD EPYC. Each had one thread for 65 s. The designs took turns, three times, and every answer was checked. Every second start got a share, so that eight helped. All three were the patch with switches, so the divided list went by lots there, and not by random numbers.

*Undone* goes by the median speed of a cohort's last 12 s. The controls had not quite settled by then, so it understates their loss.

| Undone, s | All with the cache | Those that neither seed nor help | Plain `java` | All, of plain | Compilers, CPU s |
| --- | --- | --- | --- | --- | --- |
| One place | 38.5, 37.4, 42.8 | 36.9, 35.6, 40.4 | 39.6, 41.1, 44.3 | 97, 91, 97% | 23.0 |
| **And a divided list** | 35.4, 33.6, 37.8 | 33.8, 31.6, 35.6 | 36.9, 36.3, 44.9 | 96, 93, 84% | 21.9 |
| Helpers | 36.5, 34.2, 38.4 | 33.5, 31.2, 34.1 | 40.0, 39.1, 43.7 | 91, 87, 88% | 19.2 |

The nodes' time is not counted: 79 to 96 s for the first two, and 95 to 103 s with helpers, cold JVMs and the lab's audit included. All rows have the seeder's new order and [entries over an instance's own code](an-early-start.md), which is where the fall from 115% comes from. We did not run two places beside them.

The divided list saved 3 to 5 s in each round, but the controls differ by as much. Helpers brought the others to 40% of full speed about 3 s sooner, and saved them 0.3 to 1.5 s. A helper itself lost 2 to 4 s more than those, and peaked at 125% of plain `java`'s memory.

Those runs were before an instance's C2 rested while a seeder's code comes. With that and the chosen design, a herd of 224 at 451a73d3 left 21.4 s undone against plain `java`'s 41.9, in one run. It had three seeders. A rollout of 800 had six in place of 13, and they dropped 478 of 28,182 compiles as another's.

Helpers may gain more with that rest, above all in a single cohort. Three pairs of runs on a crowded machine could not tell, as its speed varied fourfold. In the table's runs the lab counted up to five more seeders, which by their speed were chosen only as it stopped the first. They count under *all* alone.

## Why not helpers

- They gain little where cohorts already divide the list. In a rollout only three or four starts of a cohort come before the first code, so at most one would help.
- They take about 330 lines more, and a JVM that has had a seeder's hooks cannot replace a seeder.
- The hot list is no longer what a start waits for. With all of it installed, a former helper served 40 to 50% for another 12 s, while its own C2 compiled the methods that are still called.

Sharing those too would take a JVM that installs and publishes at once. That was not built.

## One place needs a spare

With two places, a seeder that got no traffic was covered by its twin. A large service then waits for its profiles for good, and says that it is seeding. So a seeder now also tells the nodes when it has used under half a second of CPU in 10 s of that wait. A cohort whose only seeder starves or idles gets a second, and never a third. `seeding/seeder-without-traffic-keeps-its-build-cold` shows it.

**Cost.** A seeder that dies or is cut off has no twin that is nearly as far, so its build waits 15 s for the lease and then for a successor's profiles. An agent of 0.7 does not say that it starves, so under new nodes such a seeder keeps the only place until it gets traffic or ends.

## What failed

| Try | Result |
| --- | --- |
| Shares before C2 was told the callees' sizes | Each caller inlined all below it. Five workers spent 110 s in C2, and a helper left 52 to 57 s undone where plain `java` left 29. |
| C2 stays reserved for 2 s after a share, while the others' code goes in | No change: 27.1 and 27.2 s undone, against 27.1 and 28.0. |
| The list has all methods that do any work of their own | It grew to between 1,600 and 3,000, and former helpers were as slow afterwards. One run, with no control. |
| A helper leaves when its opening ends without a wait | On one core that often happens amid a boot, and it then published 108 entries from thin profiles. |

## Wrong guesses

- *Only many workers can bring a herd below plain `java`.* One seeder does, once it compiles the real callers first and instances take them.
- *Lots prevent duplicates.* In a replay with a third of a second's delay, two helpers spent 4% more than needed, three 36%, and eight 76%, since a list of 8 s is over within a few delays.
