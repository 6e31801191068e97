# An heir is done in 45 s, and its code is slower

**Problem.** On one busy core, the next release of payments was seeded after 118 s, and the gate is 45.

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

## The code is slower

Starts shared one core for two or three whole cycles of requests. All these heirs had the same first release, and 100 is two old heirs. One start varies by about a point, and so do seeders.

| Heir | Speed | What it costs |
| --- | --- | --- |
| As it is, or with small differences | 97.5; nine seeders, from 95.4 to 99.3 | |
| The same, 60 s later, with a riper heat map | 97.5 | |
| No stray calls are allowed for | 98.5 | 3 s of C2 |
| No method inlines little | 98.8 | 9 s of C2 |
| C1 profiles grafted methods as before | 98.0 | 1 s of C1 |
| One thread for C2 in the first 25 s | 98.9 | 9 s longer |
| [C2 waits for the boot's end](patches/heir-waits-for-the-boot.patch) | 98.0 | |
| `DirectMethodHandle.allocateInstance` is always inlined | 97.8, against 97.2 | |

First releases of the old and the new version were equally fast, and one old heir of another first release ran at 97 too. A start's first 80,000 requests cost no more than before.

We found one cause. A handle's forms inherit no profile, and an heir now compiles them after a few hundred requests. Three hot forms then call `allocateInstance` in place of inlining it, and that is a call into the VM for 0.8% of the time. Other callees without a profile may fare alike. The last patch removes those calls, but came too late to be tested, and explains a third at most.
The next thing to try is to compile the hot list again once the heir is done, when nobody waits for it. That would take 9 s of its core.

## What failed

- [Putting much-called callees on the hot list](patches/much-called-callees-first.patch), since C1's code calls them until their callers have code. With 400 and 1,250 of them, a start from the pack of second 20 took 1.0 and 1.7 s more. We had been misled by two heirs on cores of different speed.
- A fourth thread for C2 left the service 23% of the core in place of 27, in one run, and took 19 MB more.
- To say "seeded" before the sweep would meet the gate easily, and such a start loses only a second more. But an operator may then stop the seeder, and every start would pay that second. Not built.

## Not run

Two cores with G1, shop, and any timing on JDK 21. `lab fuzz --java` with false profiles had no fault in ten programs.
