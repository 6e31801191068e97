# An heir is done in 48 to 57 s, and its code is as fast as before

**Problem.** On one busy core, the next release of payments was seeded after 118 s, and the gate is 45.

**Result.** We reached 45 s, but that heir's code was 2 to 2.5 points slower. [Two changes](#getting-the-speed-back) got the speed back for 6 to 10 s, so the gate is missed. The sections before that one are of the heir without them.

A script ran one seeder with `--auto-seed`, the serial collector and full load, and compared every answer with plain `java`'s. The machine was shared, and a core's speed drifted by a fifth. Our nodes often ran on the seeders' cores, so a seeder's CPU time in all is the better figure. *Old* is f2149ea4.

## The limit

An heir's hot list needs 9 s of C2, and its 5,800 lukewarm methods 5 s at the 0.85 ms that the smallest compile takes. The boot takes 3 s, and reading 6,500 records at least 3. That is 20 s with the whole core and no request served. With three threads for C2, the service keeps a quarter of the core, so the limit is about 26 s.

## Where the time went

| Seconds; each cell is one run | Done | The service | C2 | C1 | The reader | Other threads of ours |
| --- | --- | --- | --- | --- | --- | --- |
| Old | 116, 125, 137 | 68, 76, 74 | 21, 24, 26 | 3.6, 4.0, 4.8 | 7.1, 7.8, 9.3 | 2.9, 3.4, 3.6 |
| With [three threads and no pauses](real-callers.md) | 59, 60, 96, 105 | 17, 16, 38, 40 | 21, 29, 29, 36 | 3.7, 4.4, 3.9, 3.9 | 6.6, 7.6, 7.9, 9.1 | 1.9, 2.4, 2.8, 3.2 |
| And with the changes below | 44, 45, 45, 47 | 10, 11, 12, 10 | 20, 20, 22, 20 | 2.3, 2.3, 2.5, 2.3 | 4.9, 5.0, 5.3, 4.9 | 1.6, 1.6, 1.8, 1.7 |
| Documents: old; new | 278; 113 | 194; 34 | 55; 58 | 4.5; 3.0 | 11.2; 7.9 | 6.3; 3.5 |

The second row had four different first releases. With four seeders and their nodes on four cores, the last version took 50 to 57 s, of which the seeder had 40 to 49. An heir's heir took 47 s. Peak memory was 348 to 356 MB, against 366 to 378.

| Change | What it gains by itself |
| --- | --- |
| The VM took inherited calls for the process's own, so C1 compiled each grafted method at its next call, with a profile, and later again without. Now it waits for 500 calls, and compiles once. | C1 takes 2.3 s in place of 3.3, in one pair. |
| A changed method that C2 had inlined counted no more calls, and new methods waited for it. | 20 s of waiting, which three runs had before and none after. |
| A young service still loads a class now and then, so the sweep took the JDK's class loading and `classfile` package for code in use. Up to 20 stray calls no longer count. | C2's sweep takes 10 to 11 s in place of 15 to 17. Only some heirs had lost that much. |
| Each record has all the VM's well-known classes, and the reader made names, lists and pins for them. It now walks addresses, and keeps supertypes. | Reading those classes takes 0.4 s in place of 1.0 or more, by profiles. A build that ran the old and the new lookups side by side found no difference in a seeding. |
| The first look at the profiles takes up to 0.6 s, and the next came 15 times as much later. That pause is now a second at most. | Not timed alone. |
| A method that inlined `HashMap`'s load factor below a loop was compiled twice, for the tests for NaN. | 0.3 s of C2 on payments, and about 1.5 s on documents, where other floats still cost 4 s. |

What is left of the reader is flat: no method has over 3%, and most of it is misses of the processor's cache.

## When a new start is warm

We copied the node's store at some moments, and started instances from the copies at once on one core, beside one from the finished pack. Such a pack gets no further entries. A lone start from a finished one loses 2.5 to 3 s.

| The pack at | More CPU seconds for the first 80,000 requests |
| --- | --- |
| Old: 25 s; 35 s | 9.4; 4.3 |
| New, one heir: 14 s; 18 s; 23 s; 30 s | 6.1; 3.4; 2.0; 1.1 |
| New, another: 26 s | 1.5 |
| New, on a slow core: 18 s; 23 s | 8.6; 4.5 |

So a start loses about 5 s from second 23 on, and on a slow core some seconds later. Such starts ran at 96 to 98% of the finished pack's speed in their first minute.

## The code was slower

Starts shared one core for two or three whole cycles of requests. All these heirs had the same first release, and 100 is two old heirs. One start varies by about a point, and so do seeders.

| Heir | Speed | What it costs |
| --- | --- | --- |
| Without the two changes, or with small differences | 97.5; nine seeders, from 95.4 to 99.3 | |
| The same, 60 s later, with a riper heat map | 97.5 | |
| No stray calls are allowed for | 98.5 | 3 s of C2 |
| No method inlines little | 98.8 | 9 s of C2 |
| C1 profiles grafted methods as before | 98.0 | 1 s of C1 |
| One thread for C2 in the first 25 s | 98.9 | 9 s longer |
| [C2 waits for the boot's end](patches/heir-waits-for-the-boot.patch) | 98.0 | |
| `DirectMethodHandle.allocateInstance` is always inlined | 97.8, against 97.2 | |

First releases of the old and the new version were equally fast, and one old heir of another first release ran at 97 too. A start's first 80,000 requests cost no more than before.

We found one cause. A handle's forms inherit no profile, and an heir now compiles them after a few hundred requests. Three hot forms then call `allocateInstance` in place of inlining it, and that is a call into the VM for 0.8% of the time. Other callees without a profile may fare alike. To force that inlining explains a third of the loss at most.

## Getting the speed back

We then combined the remedies. Each variant below forces that inlining, and had three heirs of one first release. Three to seven starts shared a core for requests 80,000 to 160,000, always with an old heir's among them. The speeds are fitted over all those groups. One start varies by about a point. The machine was crowded, so the times are of the seeder's CPU.

| Heir of payments | Speed, and by seeder | Starts | CPU seconds until done | Its growth of the store, MB |
| --- | --- | --- | --- | --- |
| Old | 100; 100.3, 100.3, 99.0 | 42 | 108 to 116 | 48 to 50 |
| The quick heir, without the forced inlining | 98.0; 98.4, 97.5 | 30 | 39, 47 | 57 |
| **No method inlines little** | 100.5; 100.9, 100.6, 99.9 | 33 | 49 to 50 | 64 to 66 |
| **The same, as it is in the product** | 100.4; 99.8, 100.3, 101.0 | 9 | 48 to 56 | 55 to 64 |
| One thread for C2 until the sweep has counted 100,000 calls | 100.9; 101.1, 101.3, 100.2 | 12 | 55 to 60 | 50 to 53 |
| That, and C1 profiles grafted methods | 100.3; 100.7, 100.7, 99.4 | 12 | 58 to 64 | 49 to 54 |
| Those two, and no stray calls are allowed for | 101.0; 101.1, 101.2, 100.6 | 21 | 50 to 63 | 48 to 50 |
| Those two, and no method inlines little | 100.7; 99.8, 102.4, 99.9 | 12 | 61 to 68 | |
| One thread during the wait, and no stray calls | 100.2; 99.2, 101.7, 99.7 | 12 | 52 to 58 | |
| That, and no method inlines little | 100.2; 100.2, 100.3, 100.3 | 12 | 57 to 67 | |

All reach the old speed, and they differ by no more than the noise. We kept the quickest, which is one condition: an heir's sweep inlines as usual. It leaves the hot list's three threads alone, for which early starts wait, and it changes nothing for a first release.
Its price is 4 to 7 s of C2 and up to a sixth more in the store than the quick heir's. A start's peak memory was 290 and 294 MB, against 292 with an old heir's code. The seeder's was 363 to 372 MB, against 367.

We suppose that a quick heir took methods of rare requests for disused ones, since it counts their calls so early. We did not check that on single methods, nor time the kept remedy again without the forced inlining. We did not try to compile the hot list again after the sweep.

### Documents

Each kind had two heirs. The old ones were done after 273 and 298 s, the quick ones after 79 and 88, and those with the two changes after 88 and 110.

| Speed, where the old heir's is 100 | Requests 40,000 to 80,000; 12 starts each | 140,000 to 180,000; four pairs each |
| --- | --- | --- |
| The quick heir | 89.7 | 99.9 to 102.8 |
| With the two changes | 90.0 | 98.3 to 101.9 |
| The first release, with today's seeder; four pairs | 87.5, 88.8, 91.3, 101.0 | |

So documents had lost no steady speed, and the two changes gain nothing there. They may lose a point or two, which four pairs cannot tell.
The first column is no steady speed. A start of today's version spends about 0.8 s more in its own C2 than one of the old version, mostly in that stretch. That is so with a first release's code too, and we do not know why. Its first 40,000 requests cost about 0.3 s less.

## What failed

- [Putting much-called callees on the hot list](patches/much-called-callees-first.patch), since C1's code calls them until their callers have code. With 400 and 1,250 of them, a start from the pack of second 20 took 1.0 and 1.7 s more. We had been misled by two heirs on cores of different speed.
- A fourth thread for C2 left the service 23% of the core in place of 27, in one run, and took 19 MB more.
- To say "seeded" before the sweep would meet the gate easily, and such a start loses only a second more. But an operator may then stop the seeder, and every start would pay that second. Not built.

## Not run

Two cores with G1, shop, and any comparison of speeds on JDK 21. One heir of payments on that JDK was done after 64 s, with right answers. A whole rollout was not timed with the two changes. `lab fuzz --java` with false profiles had no fault in ten programs before them.
