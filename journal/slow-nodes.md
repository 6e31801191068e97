# Nodes that are slow in the middle of an answer

A race picked the first node to begin its answer, and a fetch then stayed with it. A follower gave each segment 1 s, and more after each timeout.
All figures are from one 32-core machine at a load of 30 to 130, so counts mean more than times.

## Options

| Option | Result |
| --- | --- |
| Keep the race open until the answer is whole | Not built. Where all nodes are slow, as in a herd, each would send everything. |
| Try a challenger while the first node goes on | Not built. Both send the same bytes, and it needs a second buffer and a way to skip segments. |
| One sender at a time, judged while a frame is still coming | Chosen (`Pace`, `Download`). Fetches, packs and the feed share it. |

A download that lags tries nodes until it has met more than a minority, since one of those is healthy. It does not leave a frame that is more than half done.

Seven real nodes, three of them behind proxies that were thin (20 kB/s) or stalled after 8 KiB; an entry of 100 kB; the slowest of 100 clients, in ms:

| | Thin, before | Thin, after | Stalled, before | Stalled, after |
| --- | --- | --- | --- | --- |
| Feed | 1,603 to 2,063 | 1,006 | 1,801 to 1,901 | 916 |
| Pack | 4,120 to 4,136 | 643 | 4,126 to 4,164 | 626 |
| Fetch | 518 to 536 | 952 | 40 and 42 failed after 8 s | 656 |

The worst fetch past three thin nodes got slower: it now tries them in turn, where the race used to keep them all sending. A rate that is taken over a whole
trial flatters a node that sends a burst and stops, so the first half of each trial does not count.

## The herd

I expected bytes to be the risk, and it was requests. `lab herd boots` (commit 1bc169b has it), 800 clients on 8 cores, five links of 1 Gbit/s, a pack of 3.27 MB, healthy nodes:

| Client | Runs | Median boot, s | Requests each | MB on the link |
| --- | --- | --- | --- | --- |
| Before | 6 | 5.9 to 15.0 | 1.1 to 2.1 | 3.32 to 3.44 |
| A trial of 200 ms | 4 | 7.4 to 27.5 | 1.6 to 37 | 3.61 to 4.14 |
| 400 ms in a herd | 2 | 15.4, 39.5 | 21, 28 | 3.66, 4.57 |
| Also four times the wait for the answer, and moves remembered until a download ends | 4 | 7.7 to 10.0, and once 21.3 | 1.1 to 1.5, and once 10 | 3.28 to 3.41 |

A move is a new race, and under overload a race asks every node. While it waited, what the client knew of the nodes expired, and it began again with short
trials. The last two changes were not measured apart. In the one bad run after them a build shared the machine, and 30 clients alone took 1.9 s for 0.7.
The times are too noisy to rule out a small loss. On links of 200 Mbit/s, where the links alone need 21 s, the first version took 23.9 s against 24.9.

One run of the first version died of an `OutOfMemoryError` with a heap limit of 32 GB, after JDK 17's warnings that it had waited too often for the GC locker.
All runs in the table but one had `-XX:GCLockerRetryAllocationCount=1000`.

## The exit

The flush at exit gave up after 160 ms of quiet, but every answer, new request and timeout restarted that time. Now it has one allowance, which only a cache that has
once answered within 25 ms can renew. The process's own work is excused, unless the cache has shown itself to be slow.

Exit of `replay` with 400 hot routines on one core, five runs each, in ms. It takes 9 to 13 with no cache, and 19 to 25 with a healthy one.

| The cache | Before | One allowance, fast meaning 40 ms | 25 ms, and own work counts against a slow pack |
| --- | --- | --- | --- |
| Answers 200 ms late | 204 to 320 | 176 to 180 | 179 to 182 |
| Sends 500 B/s | 182 to 246 | 180 to 239 | 178 to 197 |
| Sends 2 kB/s | 313 to 335; up to 444 on a busy core | 236 to 263 | 181 to 183 |

A cache whose answers take 25 to 160 ms, and whose pack has arrived, can still cost the 160 ms and the encoding of a batch. The price of the change: over such a link
an ordinary exit saves fewer of its last publishes. `--seed` waits as before.
