# A first release compiles its real callers first

**Problem.** Payments on one busy core was seeded after 189 to 235 s, where plain `java` is warm after about 55. A start lost only about 5 s once the pack was 70 to 80 s old. The gate is 90 s.

All runs here are of one core with the serial collector, at full load with `--auto-seed`, on a busy machine, and every answer was checked. [A patch](patches/trace-a-seeding.patch) logs each compile with its time on a core.

## Where the time went, and the limit

| Seconds, one run each | Before: at its end; C2's time | After: at its end; C2's time |
| --- | --- | --- |
| The boot and the wait | 24; 1.2 | 15; 0.5 |
| The hot list | 79; 22.5 for 3,651 methods | 28; 7.4 for 877 |
| What the JVM then asks for | 90; 4.2 | 40; 5.7 for 812 |
| The sweep | About 150; 8.4 | 58; 9.6 for 4,811 |
| The quiet | 189 | 59 |

The wait's rule did not change. It ended after 13 to 26 s in both, by when the service's rare events fall.

One core cannot do without the boot and some 7,000 profiled requests (13 s), or without C2's and the reader's time for the methods that do 99% of the work (9 s). So a useful pack takes 22 s at least. All 6,600 entries take 0.8 ms each in C2 and 0.4 in the reader even if they are tiny, so a whole pack takes 30 s at least.

## The design

`Outlines` reads from each profile which instructions have run, and how often. `Forecast` plays C2's inlining through on those, callees first, which takes 0.7 s for 7,500 methods. That gives each method a size, and the calls that it will keep once its callers have code.

- The sizes go to the hook by which [an heir](inheriting-profiles.md) tells C2 those of the last release. So no caller waits for a callee.
- The list has the methods with 99.5% of the remaining work, by work for each byte of code. In an offline replay, the first 51 had half of the work, the first 495 had 95%, and 929 had 99%.
- The sweep of a first release is now an heir's. It takes first what the service still calls, and what is no longer called inlines little. It has no pauses. The times here end once all is saved, but the seeder [waits for a quiet spell again](bugs/long-boot-finishes-a-first-seeder.md) before it says so.
- Before each request, the private statics of all that the method may inline are hidden. A small callee used to find them, at a small cost.
- C2 has three threads at least.

**The sizes are rough.** We fitted the bytes for each kind of instruction to 3,500 of payments' compiles, and rounded them. The typical error is a factor of 1.6, and the estimate finds three in five of the methods whose code is too large to inline. It is far too low for chains of virtual calls, as in regular expressions and streams. For payments that hardly matters, but sizes that are too small seem to cost documents speed.

## What each change gains

| Payments; single runs, the first five side by side | Done, s | C2, s | Peak MB |
| --- | --- | --- | --- |
| The forecast and the new sweep, with one thread | 84 | 23.9 | 358 |
| Two threads | 69 | 24.7 | 367 |
| **Three** | 66 | 24.7 | 358 |
| Two, and no statics hidden ahead | 77 | 26.7 | 360 |
| Two, and sizes times 1.5 | 71 | 24.5 | 357 |
| Three, and full inlining in all of the sweep | 73 | 25.9 | 364 |
| Three, and the sweep begins in the first idle moment | 66 | 28.5 | 370 |
| Before | 189, 229, 235 | 36, 31, 45 | 362, 365 |
| Plain `java` | | 20.8 | 308 |

The first row had a wait of 22 s, and the others 15 to 17. We did not time the sweep's pauses or the quiet by themselves: the table above has them at about 40 s each.

## What starts get

We stopped a seeder at some ages, and ran one start from its pack on the same core. These are single starts of 20 s, by their own speed, at 3e2f61c6.

| The seeder's age, s | Before: a start loses, s | After |
| --- | --- | --- |
| 27 to 36 | | Over 11 |
| 40 to 42 | Over 10 | 5.1 |
| 50 to 60 | Over 8 | 3.9, 3.7 |
| 80 | 4.0 | |
| Done | 3.5, 3.4 | 3.0, 3.2 |

A start that lost "over" so much was not warm after 20 s. Instances then still waited for profiles before they took small methods from [a half-made pack](half-made-packs.md), so the first row says little about the list. That rule and its entry `hot code to come` are gone.

| Steady speed, % of plain `java`, by `lab compare` | Seeders; pairs each | Before | After | Full inlining in the sweep | Sizes times 0.6 or 0.7; 1.5 |
| --- | --- | --- | --- | --- | --- |
| Payments | 2; 5 | 97.1 | 101.1 | | 99.5; 98.5 |
| Payments, seeded on another mix, on a second machine | 3; 3 | 97.8 | 100.9 | 103.0 | |
| Documents, on crowded cores | 1 or 2; 4 | 96.8 | 97.1, 99.7 | 95.8 | 91.1 |

Seeders of one kind differ by three points. So the speed has not fallen, and we cannot say whether the sweep's little inlining costs two points or none. It saves 2 to 3 s of C2's time. A second run of documents did not end in time. Its three pairs of the new design had 100 to 102%.

| `lab releases`, one chain; before, then after | Done, s | Compilers, CPU s | The seeder has not served, s | Speed, from one pair |
| --- | --- | --- | --- | --- |
| Documents | 352; 104 | 85; 51 | 115; 77 (plain `java` 62) | 102; 94 |
| Shop | Not run; 277 | 76 | 197 (plain `java` 200) | 105 |

Shop's seeder had a peak of 121% of its twin's memory when its list was through, and payments' 116 to 120% at its end. On two cores with G1, payments was done after 43 s with a peak of 424 MB, where it had ended its sweep after 73 s with 454 MB. A seeder whose node was paused from second 30 to 70 was done at 74.

By its end, payments' seeder had served 140,000 requests in 66 s, and so lost about 55 s at a full speed of 13,000 a second. Before, it lost about 92 s in 189, and plain `java` loses about 40.

## What it costs

- While C2 works, a service with one busy thread gets a quarter of its core in place of two fifths, and in the sweep a quarter in place of four fifths. That lasts for 45 s in place of 125. So the weight for a load balancer now stays low through the sweep. We did not measure the latency.
- A method that the seeder's traffic no longer calls has code that inlines little. Other traffic may call it.

## What failed, and wrong guesses

- **A shorter wait.** With 3% in place of 1% it ends after 10 to 13 s, but starts ran at 97.4% against 100.8%, from two seeders each. Six seconds sooner are worth half a core to a rollout of 800, and one point is 40 cores, so we kept the wait.
- **A sweep that begins at once** takes the core from the service, whose calls fill the last profiles. It was no sooner done.
- *A seeder's boot has much to spare.* Its first answer comes after 5.0 s against 3.4 s, and by second 8 it has served as many. C2 wastes 0.5 s in it.
- *Tiny compiles have one large fixed cost.* In a profile of C2's threads, no function had over 2.5% of their time.
- On JDK 21 the forecast first missed all calls of final methods. Its list had 1,410 methods, and the seeder took 83 s in place of 59.
- [Hiding statics ahead](a-seeders-time.md#what-failed-and-what-is-left) had failed before. It now follows the list, and searches a value for handles in place of giving up on each class of the JDK's.

## What stands in the way of 45 s

The core is busy throughout. Of payments' 59 s, the service has about 23, C2 22, the reader 6, C1 4 and the other threads 3. The sweep is 18 s, and takes a start's loss from 5 s to 3. Only more cores can divide that.
