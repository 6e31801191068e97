# Turns in a crowd, second design

This follows [the first](dividing-the-work.md), in which two owners of a routine compiled it after four calls and their number doubled
each second. An unseeded herd of 800 lost 6.3 s a start against 2.9 s seeded, and its pack was worse for good.

I searched in `SimCrowd`, which runs the real state machine under a model of Lanternpay, and confirmed on virtual machines. Simulated
losses leave out the process's start and the host's warm-up. Every row is one run. The constants were system properties from b148725 to d9532e6.

## Whoever is lucky goes first

A rare flow gets one request in 12,000, so an owner waits seconds for four calls. Among many instances somebody has them much sooner. So I
counted rounds from a routine's first call, and made them shorter (8dc9b0c). In the simulation that halved the loss, and then slow nodes undid it:

| Simulated, 800: lost, s (publishes a routine) | Saved in 60 ms | In 400 ms | In 1,200 ms |
| --- | --- | --- | --- |
| First design | 3.7 (1.9) | 4.7 (3.1) | 7.2 (6.3) |
| Rounds of 200 ms from the first call (cf9346a) | 1.9 (3.0) | 3.4 (7.9) | 15.1 (48.5) |
| A quick clock until warm and a slow one after, 16 at most (064acf4) | 2.1 (2.2) | 3.2 (4.1) | 5.6 (7.1) |
| One clock of 300 ms, 16 at most (0c6c180) | 2.2 (2.3) | 3.3 (4.3) | 6.0 (8.9) |

## Real nodes collapsed

I took the last row to 112 real instances, on nodes of two cores. It was far worse than the first design: 9.6 to 11.3 s against 7.6 and 8.4,
with up to 210,000 publishes against 40,000. Publishes starved the feed, so no draft was withdrawn, so more instances had their turn. My
model had a feed that never slowed. Once it did, the simulation collapsed too, and on slower nodes so did the first design:

| Simulated, 112, nodes four times too slow | Lost, s |
| --- | --- |
| First design | 33.4 |
| Quick rounds | 33.9 |
| Rounds start again while the feed is late | 10.8 |
| And turns are paced to a rate for the whole crowd (483111a) | 7.0 |
| And two calls, one sure turn, half the rate, drafts doubling every 2 s | 4.2 |

With pacing, the clock for each routine added nothing, and went (65cb583). On real two-core nodes, cold, the paced rule lost 10.0 s with
31,000 publishes: no collapse, but no gain either. On four-core nodes five variants and the first design all lost 5.5 to 6.2 s. At that size
each instance has some fifty flows to compile with a cold optimizer, and that is the limit, not the calls.

## The code was the problem

At 800 the paced rule lost 6.4 and 7.6 s, against 3.0 and 2.7 seeded. No better than before, and a third of it came after the sixth second,
when every routine had code. I suspected the swap to refined code, which then began after 4 s. It was mostly the early code itself. A way that
two runs never took counted as one in six. So rare paths were inlined, and the usual path's frequency decayed at each branch until its calls were not.

| Real, 224 instances | Lost, s | Steady, k/s | Installed |
| --- | --- | --- | --- |
| Refining after 4 s | 5.1 | 151 | 10,384 |
| No refining | 5.0 | 156 | 7,167 |
| **No refining, and an untaken way counts as rare** | 4.4 | 189 | 4,769 |
| The same at 20,000 turns a second, not 6,000 | 4.3 | 189 | 4,329 |
| On a canary's pack | 3.1 | 190 | 3,914 |

A rare way is still compiled, with calls and barriers, so a wrong guess costs speed and no exit. Only compiles in a crowd make this bet (d9532e6),
and refining now begins after 20 s. At 800 that gave 5.4 and 4.5 s at 10,000 turns a second, and 5.3 s at 20,000. No real run was long enough
to measure the late refining. The simulation shows it complete, and at 65cb583 a refined pack cost 1.11 times a canary's.

## Counting only those who are there

A node took the larger of its held polls and its recent boots, halved every 10 s. With three real nodes, one instance that restarted twenty
times was told of a crowd of up to 19, and so waited for code from nobody. The survivor of twelve was told 37, and then 7.

Now the followers' open connections cap that estimate (5f01bc7): 1 at all twenty starts, and 1 for the survivor. An idle survivor hears it
within 20 s, when its poll ends. Twelve live instances were told 1 to 19, since each multiplies its own node's share by the nodes.
I set two designs aside untried. Counting only boots whose connection is open loses followers that move to another node, which they do
when nodes are slow, and a smaller crowd takes more turns. Connections alone would raise the estimate in a long, busy herd, and with it
the gap between polls. The cap can only lower it, and not below the connected followers. It also stops a start that asked two nodes from
counting twice. The herds of 800 above ran before it.

## Twenty on one machine

Twenty `replay` instances of full Lanternpay, unseeded, shared twelve cores with three nodes. Each answered one of three streams of
1.2 million requests, in about 20 s, with the same bytes as a cache-free instance. Other work kept the 32-core machine's load at 31 to 66.
A cache-free instance made 6,300 compiles (6,400 in the release), which is the divisor. Each figure is one run.

| | Compiles of each routine | CPU time of all compiles, s | Publishes saved, thousands |
| --- | --- | --- | --- |
| Release 0.1.0 (47fac62) | 4.6, 3.8, 5.8 | 15.7, 15.4, 15.1 | 22, 18, 26 |
| Now, in turn with the release | 5.7, 7.1, 6.4 | 15.7, 21.1, 16.2 | 26, 30, 26 |
| Just before the cap on the crowd | 5.4, 5.9, 4.4 | 16.5, 16.1, 15.7 | 26, 28, 23 |
| Now, in turn with that | 4.3, 7.7, 4.8 | 15.3, 16.5, 14.8 | 24, 30, 26 |

So this design gains nothing in a small crowd that is short of cores, and it may compile more. The compiles' CPU time hardly follows
their number, which suggests that the extra ones are small helpers. The release once compiled each routine 13 times on a framework-like
service. I did not have that service, and Lanternpay does not show the 13, so that case is still open.

## Traffic straight after `/ready`

A canary seeded each small service. Then `serve` got three passes of its requests, pipelined, from the moment `/ready` answered.
The share is installs from the cache over those and local compiles. There were fourteen starts for each cell, in turn, half of them on
one core, at a load of 17 to 27.

| Share from the cache (ready after, ms) | Release 0.1.0 | Now |
| --- | --- | --- |
| Small Lanternpay | 88 to 96% (74 to 143) | 100% (144 to 231) |
| Small Tidegauge | 88 to 94% (78 to 109) | 100% (121 to 189) |

No start compiles anything now, and readiness comes about 70 ms later. The release's 8 to 80% on other small services did not show on these.

## Left

- In an unseeded herd of 800 a follower receives 7 to 9 MB, where one of 224 receives 3. I think that it changes editions and reads claims again.
- Helpers that are hot within a second are still compiled out of turn, 400 to 1,000 an instance. The wait of 200 ms does not cover them.
- In the mixed rollout an instance discarded 212 entries for their exits, probably other cohorts'. Profiles are not pooled.
- An instance that loads a plugin late compiled 1,135 routines more than the others, 16% of a cold start's.
- Hints from the last build were not tried. Calls are no longer what a herd mostly waits for.
