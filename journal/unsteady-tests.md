# Finding unsteady tests

## The problem

`ExportsIT` failed once in a run of f57a4e7b, after two full runs had passed. Repeating the whole suite finds such a test slowly: a run takes seven core-hours, and this test had passed in many.

## What we tried

| Method | Cost | Found |
| --- | --- | --- |
| Pause the tests' driver for 0.4 s before its calls and after the fourth, so that the agent wins every race | One run of 213 tests | The failure of `ExportsIT`, word for word, and nothing else |
| Hold up single running threads at random, with `ptrace` (`checks/stall.py`, chosen) | One run of all 548 cases, eight at a time, in about 50 minutes | Three cases |
| The same for the integration tests | One run | Four classes, each by a time limit or by a line that the cache was away |

The first is surer, but knows only one race. The second needs no busy cores, and reaches the product's own threads.

| Test | Cause | Cure |
| --- | --- | --- |
| `ExportsIT` | Its calls took a branch that the seeder had never taken. If the code went in before them, it trapped, and C1 took over. | It waits for the install without calls. |
| `guarded-final-is-published` | A bug of the seeder's, in 3 of 79 stalled runs. By the compile log and by reading, starting over twice lost the list of methods that waited for a recompile. Their demoted code looked trivial to each later sweep. | The list is kept. No test forces this order of events. |
| `keep-last-drops-build-in-use` | It hung once. By reading, a late node had seen the builds used in another order. | Each build reaches every node before the next. |
| `forgetting-a-profile-crashes-the-seeder` | Its debugger met no breakpoint. Probably it could not attach to a thread that the tool held. | None needed, but it now also waits for the debugger's word. |

Plain overload found two more. A rollout's report left out a fault that came after the end of its plot. And 4 of 20 seeders published no entry for a method that kept faulting:
a caller's compile had cleared its count of relapses first, so its own compile got no second try. With that mended, `first-exception-has-no-message` passed 21 times of 21 beside the whole suite.

## A machine that is slower than the table

The scheduler planned for 70% of the cores by `costs.tsv`. In a run where two of 1,007 jobs failed, the 30 jobs whose times we have took 38% more CPU time than the table says, so that plan left no slack. On another day the host of the virtual machine took 25 to 40% of its time. Beside other work, two integration tests then ran out of their 30 s.

A newer table would fit only the machine that measured it. So the scheduler also reads the kernel's idle time, and falls back to half of its room. It never waits for a quiet machine, so a run still ends.

The cases of `faults/deadlines` need the machine to themselves. If the host takes over 5% of it, their failure is reported and fails nothing. That figure is a guess. It can hide a real miss on such a host, and each job's line says how much was taken.

## A failure with no name

One run failed one of the nodes' 452 tests, and its summary had only the end of Maven's output, which names none. The summary now lists Maven's failed tests. To find it, we ran the nodes' tests that use sockets or a clock over and over on two crowded cores, half of them 30 times and the others 19 times. Two failed, and neither was that run's. Its log, once we had found it, named `LateFollowersTest`, which had passed all 30 times. That was [a bug of the client's](bugs/side-feed-misses-its-first-entries.md#again).

| Test | Failed | Cause | Cure |
| --- | --- | --- | --- |
| `RetentionTest`, no pack for a refused publish | 1 of 30 | A node builds the packs of what it has pulled before it says that it is ready, and the test published before that. | It waits for `/ready`. |
| `BadRequestTest`, fetches that are never read | 29 of 30 | Between its fetches it read a whole one. That took so long that the node rightly hung up on the first. | The same twelve ask at once. |

A whole run beside other work then failed `hot-code-lies-among-cold`: its instance started 3 s after the heat map was saved, and got a pack that had been sorted before. Only the last of 600 installs went by the map. The case now has the node make its pack anew first, and the known issues have the limit.

Another run could not set up `literal-outlives-its-plugin`. Its control waited for the code of a large method, whose entry this time claimed a class that only descriptors name, [a known limit](why-code-runs-without-its-entry.md). It now waits for a small method, and counts the other installs. Other cases that wait for a large method can fail in the same way.

## Before release 0.7

| Test | Cause | Cure |
| --- | --- | --- |
| `InstallRacesTest` waited minutes for its entry in about one start of eight | C2 inlined the method into the test's caller before it was hot by itself. A seeder with no evidence first sweeps such methods after 120 s, so this is no miss of the product's. With a lower threshold for the caller, three starts of three had no entry after 20 s. | The method is not inlined. Those three starts then took under 3 s, as did 16 ordinary ones. |
| `start-is-late-on-one-core` | It could not run if its control's noise was over 200 ms and over the delay. In three full runs that noise reached 171 ms. | Any delay over 200 ms is wrong, whatever the noise. The case is open, so that fails no run. |
| `busy-daemons-stop-one-by-one` | [A stall passed for a stop](bugs/busy-daemons-stop-one-by-one.md). | It asks the VM. |

`WarmStartIT`, `RedeployIT` and `savings-miss-a-slow-build` passed all three runs, and we left them alone. The first two have 900 s for each test. Their classes took at most 221 and 120 s by default, but 520 and 366 s with `JOBS=30`, which gives Maven's job no more of the cores than any case.

## What it cannot tell

The tool holds up nodes too, so a test that expects no line about the cache fails without a bug. We left those tests and their limits as they are, but for the time that plain `java` gets to replay a seeder's input.
One run shows a race only if the tool happens to hit it.

## A publish that revokes its own build

`PipelineTest.revoke_byName_coversALaterBuildFromItsFirstEntryOn` once got `REFUSED` where it asked for `SAVED`. Its publish tells the nodes that the build is of a revoked release. The first node to get it revokes the build, and the others refuse the publish if they have copied that by then. A client that follows can also hear of it before its receipt. Both are right, so the test was wrong. This is by reading: 50 repeats on a busy machine did not show it again.

The test now takes either outcome, from a client that does not follow. So each is a majority's word, and the very next fetch must still say "revoked".

## A control that slept too often

`deep-thread-stalls-for-each-method` counts a thread's sleeps, and allows 500. Its control once had 520, and we had believed that a shallow thread sleeps about 50 times. On a busy machine it slept 382 to 495 times in four tries. On one core it slept 17 to 44 times, so we take those for meetings with the compilers at the VM's locks.

The case now moves the JVM to one core before it counts. Its limit and its work are the same. With the bug put back, the deep thread slept 1,268 times.

Two other failures were bugs of the product: [a side poll's old entries](bugs/side-poll-joins-a-large-edition.md), and [a double count](bugs/status-counts-a-moving-instance-twice.md).

## Three runs, three different tests

Three full runs in a row each failed one test: a PIN in random bytes, [a true line of the store's](bugs/test-rejects-a-compaction-that-met-the-damage.md), and [a name that the survivor lacked](bugs/case-wipes-the-majority-before-the-survivor-has-the-name.md). All three tests were wrong. We looked for more on a machine whose load was mostly over 100.

| Method | Runs | Found |
| --- | --- | --- |
| Unit tests under `checks.stall` | 489, of 126 classes | [`WarmthTest`](bugs/status-counts-a-moving-instance-twice.md#again) once. `ProcessTest` three times, for want of any network but loopback. |
| Integration tests under it, at idle priority | 49, of 47 classes | No race. Starved, `FuzzIT` saw its cache away and `WarmStartIT` ran out of time. Two classes lacked the archive, which our build had left out. |
| Cases under it | 340, of 243 cases | No race. One debugger could not attach, and one starved fill ran out of time. |
| Unit tests with no node and no process, repeated in one JVM | 3,696, of 74 classes | Nothing |
| One member gets each publish 0.4 s or 0.7 s late | 98 of the nodes' tests, 110 of cases | [Two tests, and false words of `await`](bugs/two-tests-take-a-late-node-for-a-prompt-one.md) |
| Reading | | [Two clusters on one port](bugs/two-test-clusters-can-draw-one-port.md), [a signal before its handler](bugs/test-signals-a-node-before-its-handler.md), and a second survivor |

The late node was the best for its cost. It is a patch of ten lines, with which `Service.handle` puts off one member's publishes. It finds a race only where the test is quicker than the delay, so it found nothing in the cases, whose every step starts a JVM. The stalls never showed either failure that we knew of. To show the store's, we had to build its state by hand.

Four cases pinned themselves to the first or the last core. With their twins on other JDKs, up to seven jobs could meet on one. Each now keeps to the core that it finds itself on. We did not measure what that gains. `busy-instance-blames-its-jdk` still allows 30 s for its second seeder, of which 10 s are the first one's wait for traffic.

`InstallRacesTest` took 136 to 159 s in six full runs, so its set-up no longer stalls.
