# Dividing the work of an unseeded deploy

**Problem.** Every instance compiled whatever got hot, in random order within bands, and published all of it. Full
Lanternpay has about 3,700 tiny policy methods that are hot within a second, and 3,000 flows of 5 ms that get hot over
half a minute. Instances that start together find each routine hot at the same moment, so random order divides only a
backlog. A dozen instances made 52,000 entries, and busy nodes made packs late, which made more compiles.

The limits: no leases, a hot routine waits 200 ms at most, and a lone or cache-free instance behaves as before.

## Turns

Nodes count their followers and recent boots, and a client multiplies that by the nodes. It came out at 790 to 1,900 for
800 or 1,000 instances, since a hedged boot counts twice. With turns that double, an error of two costs a second.

A fixed chance of owning a routine leaves some with no owner: 5% at three owners on average. So a lot gives a rank, and
the ranks that have had their turn double each second. The same rule decides who compiles early and who publishes.

The variants below were system properties in commits b962221 and 215c43b, and were removed in c116883. Each row is one
run of 20 s on virtual machines, with five warm nodes. "Lost" is the mean curve's shortfall against its last 4 s, without
the nodes' CPU time. Two runs of one variant differed by up to 1 s, and by 2.5 times in compiles.

| 112 instances at once | Lost (s) | Compiles an instance | Publishes an instance | Nodes' CPU (s) | Steady (k/s) |
| --- | --- | --- | --- | --- | --- |
| No turns: compile when hot, publish all (84 instances' results) | 9.0 | 2,771 | 2,052 | 122 | not comparable |
| Turns only for publishing, and the 180 ms wait | 8.4, 9.4 | 1,527, 1,824 | 122, 130 | 51 | 225, 222 |
| Also compile early, after 8 or 9 calls | 5.9, 6.2 | 543, 687 | 134, 167 | 72 | 221, 216 |
| **After 4 calls** | 5.3 | 575 | 140 | | 223 |
| After 3 | 5.4 | 388 | 133 | | 214 |
| After 2 | 5.6 | 709 | 161 | | 207 |
| At the first call | 5.0, 5.3 | 488, 190 | 202, 144 | 52 | 208, 202 |

Pacing publishes spared the nodes and gained no capacity. The gain is in compiling early: a rare flow gets 1 request in
12,000, so what a fleet waits for is *calls*, not compiles. Under four calls the code was 4 to 9% slower, which the fleet
would pay for the life of the build, and at the first call the feed grew from 3 to 5 MB. So four.

| 800 at once, eight to a machine | Lost (s) | Compiles an instance | Of each routine | Feed (MB) |
| --- | --- | --- | --- | --- |
| Two first turns, wait 180 ms (chosen) | 5.3 | 340 | 41 | 3.3 |
| Six first turns | 7.5 | 1,233 | 147 | 9.4 |
| Two first turns, wait 3 s | 5.1 | 40 | 4.8 | 3.4 |

I expected more owners to mean fewer gaps. But profiles differ, so duplicates are distinct variants that every follower
must read, and the feed falls behind.

**Ten compiles a routine and a wait of 200 ms exclude each other here.** The policy methods get hot about as soon as an
instance first hears from the cache, and the fastest machines get there before the owners have started. The count ranged
from 41 to 131 over three runs. A wait of 3 s meets the target, breaks the promise, and gains 0.2 s, because those
compiles are tiny. The promise stays.

## What went wrong

- Held drafts kept their own lists of claims: 260 MB resident against 199 with the cache dead. They now share the
  ledger's lists. I did not measure that again.
- A pack made by a crowd starts instances more slowly than a canary's: 4.0 and 4.35 s lost against 2.5 to 2.9. They install
  5,500 routines where a canary's pack needs 3,900, which suggests that flows compiled after four calls inline less. Not
  confirmed. The next thing to try is to have one instance recompile early code once it has a full profile.
- In some runs 20 to 40 entries an instance were discarded for their exits, and the fleet's curve has a dip there. In
  others, with the same settings, one was. A single owner's unlucky profile reaches everybody.
