# Starts that meet a half-made pack

The wait for a profile that this file describes [was deleted](an-early-start.md#a-second-try) once seeders compiled callers first.

**Problem.** Instances that started [in a first release's first 25 s](slow-starts-of-a-rollout.md) stayed at 81% of plain `java`. And [a pack from the middle of a seeder's list](a-stopped-seeder.md) either left a start slow for good, or hardly helped it.

All figures are of payments on one core of a busy machine, at full load, with every answer checked. The seeder had one core too. A speed is of answers for a CPU second, in a pair with a plain twin. Each figure is one start, and twins differ by about three points, so compare within a table.

## The cause: our brake made C2 blind

While code comes in, `Brake` raises C2's thresholds a hundredfold. But HotSpot also uses them to decide whether a profile is *mature*: it needs 20% of them, as they are at the compile. So with the brake on, a profile needed 100,000 calls in place of 1,000, and C2 treats one with fewer as none.
A late start has the brake on for some seconds, with an empty queue. An early one has hundreds of methods in C2's queue, and a seeder's 50 entries a second keep the brake on for a minute. All that C2 compiled then inlined next to nothing, and stayed.

We found this by reading, and took no profile. These starts began 15 s after their seeder, the last three side by side:

| | Speed, % of plain `java` | Loss by its own speed, s |
| --- | --- | --- |
| 196bc641 | 78.9; 87.8 from second 0 | 38.9; 36.2 |
| Only the change of the next section | 76.6 | 41.9 |
| Only `ProfileMaturityPercentage=0` while the brake is on | 95.6 | 34.5 |
| **Both** | 103.8 | 37.5 |
| Plain `java` | 100 | 41.5, 42.9 |

The flag is a whole number, so it cannot fall to 0.2. At 1, a profile would need 5,000 calls.

## Callees without their callers

Shared code collects no profile, so an instance forbade C2 to inline a shared method. A seeder compiles callees first. So it held their entries back, and compiled 750 of them again at the end of its list.

Now the instance decides. A seeder publishes the entry `hot code to come` before its list, and no heat map until it is through. While an instance has the one and not the other, it installs a method that C2 could inline only once that has a mature profile. A method with such a profile is never banned.
So the instance does no more work than plain `java`, and is spared the compiles that the seeder has made.

| Entries, of about 2,800 in the list | Callees go in at once: speed; loss, s | **With a profile:** speed; loss, s |
| --- | --- | --- |
| 759 | 90.2; 29.5 | |
| 1,039 | 97.9; 28.6 | 103.6; 34.5 |
| 1,582 | 96.9; 28.0 | 102.6; 31.8 |
| 2,156 | 98.0; 19.9 | 100.9; 31.2 |
| 2,507 | 95.6; 18.0 | 98.6; 23.5 |
| 2,788 | 96.5; 16.7 | 97.7; 26.8 |
| Plain `java` | 37.8 | 44.7 |

The columns had different twins, but for the row of 2,156. The wait costs 4 to 11 s and gains 1 to 6 points, which repay that within a quarter of an hour at worst.

Shop ran once, on cores that builds also used. Its seeder was stopped after four minutes, amid its list, with 3,194 entries. A start from second 30 lost 200 s where plain `java` lost 243, and then ran at 95.7%. It had been cut short while its C2 was still at work, so that is no steady speed. The start from the stopped seeder's pack did not end in time.

Both notes only ever appear, so a second seeder cannot make a whole pack half-made again. An heir publishes no such entry, as it compiles callers first.

**One mark with two grades would not do.** A pack has only a routine's trusted variant, and three installs make one trusted. By reading, that had also frozen a rollout's first heat map in all later packs. An instance now reports no install of a map.

## Not built

| Option | Why not |
| --- | --- |
| [A late entry displaces the instance's own C2 code](patches/late-entries.patch) | That code is now as good as plain `java`'s. So an early start ends with a late one's speed, but with about 900 pieces of its own code in place of 70. |
| Delete the bans | A shared method without a profile would be inlined with all its branches. They remain for those, which is the usual case in a late start. |
| Send each inlinable method's profile with its entry | It would spare the wait too. An heir's profiles take up to 2 MiB, and its grafting would have to run in every instance. |

## Wrong guess

*The bans are what keeps early starts slow.* They cost up to ten points. The brake cost the other twenty.
