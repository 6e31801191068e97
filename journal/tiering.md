# When to compile, and when to give up a bet

## The threshold

A higher threshold would slow the cache-free start and flatter every ratio, so it is the one that is best for that start.
The sweep ran cache-free instances of full Lanternpay on one core each, four at a time with the cores rotated, and timed
4.8 million requests. All outputs were equal. The machine was loaded, so compare within a row.

| Seconds, by calls to become hot | 4 | 16 | 32 | 64 | 128 | 256 | 512 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Round 1 | 63.5 | 56.6 | | 52.0 | | 59.5 | |
| Round 2 | 49.4 | 47.6 | | 55.1 | | 58.2 | |
| Round 3 | 66.7 | 45.1 | | 51.0 | | 59.1 | |
| Round 4 | | | 52.0 | 55.4 | 48.8 | | 61.1 |
| Round 5 | | | 58.5 | 57.3 | 59.9 | | 68.8 |
| Round 6 | | | 52.4 | 56.7 | 60.4 | | 68.9 |
| Round 7 | | 55.4, 56.1 | 55.0, 60.7 | | | | |
| Round 8 | | 56.2, 59.3 | 42.2, 54.1 | | | | |

Our guess was 64. The curve is flat from 16 to 64, with 16 and 32 about 5% ahead, and we took 32. The optimizer's 14 to 17 s
are the same at any threshold, since every flow gets hot in the end. The loop threshold and the exit limit were not swept.
To repeat the sweep, change `Thresholds.standard`.

## Routines that are only ever inlined

A policy's helpers get hot together with the policy, and stop being called once it is compiled. Code that inlines a routine
therefore makes that routine need eight times the heat. Never compiling it was no option: a receiver whose entry for the
caller is refused has only the helpers' entries to go on.

## Entries are checked at the first call

At first an arriving entry was checked at once if its routine had ever run. A warm start of Lanternpay then installed 5,950
entries, because the guest had interpreted the helpers while the pack was on its way. Waiting for the next call installs 3,620.

## Facts that keep changing

Marketstall flips a flag or loads a plugin every few thousand requests, and each routine depends on twelve of them. Its warm
start was no better than a cache-free one (6.9 and 17.2 s against 7.1 s): each routine was compiled again after each change,
and no variant was good for long.

| Option | Outcome |
| --- | --- |
| After two broken claims, claim nothing that can change | Not built. Lanternpay's flows fold 7,000 flags deep in their policies, and one plugin and one flag would have unfolded them all for good. |
| Learn which statics are restless, by module | Not built. It does nothing for plugins. |
| After two broken claims, stop betting in the routine's own bytecode, but not in what it inlines | Kept. |

In 20 s cache-free, compiles fell from 11,856 to 8,899 and discards from 8,312 to 5,292. A warm start then compiled 948
routines and served about twice the requests of a cache-free one in its first ten seconds (one run each, loaded machine).
The cost is a virtual call or a load where there was none, in routines that have lost twice. Facts that churn inside inlined
routines still cause a compile for each change.

## Exits must not count as traffic

Once a routine has code, its profile hears only from frames that have exited, and those are on rare paths. After a few million
requests the rare path looked like the usual one. We found this through the profiles-only baseline, whose code from end-of-run
counts was three times as long and 3 to 13% slower. Any recompile in an old process would have suffered the same, and been
published. A frame that has exited now only marks a branch as seen, until it goes round a loop.

## The optimizer's own cost

Its profile is flat but for the lookups that each of 13 million claims needs. Keeping a static's claim with its field and not in a map took the
compile CPU of a cache-free Lanternpay from 13.7 s to 7.0 s (one run each, on a machine whose load was falling). That lowers
every ratio against the cache-free start, and it stays: the canary and every unseeded deploy gain by it.
