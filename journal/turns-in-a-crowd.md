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

## Left

- In an unseeded herd of 800 a follower receives 7 to 9 MB, where one of 224 receives 3. I think that it changes editions and reads claims again.
- Helpers that are hot within a second are still compiled out of turn, 400 to 1,000 an instance. The wait of 200 ms does not cover them.
- In the mixed rollout an instance discarded 212 entries for their exits, probably other cohorts'. Profiles are not pooled.
- An instance that loads a plugin late compiled 1,135 routines more than the others, 16% of a cold start's.
- Hints from the last build were not tried. Calls are no longer what a herd mostly waits for.
