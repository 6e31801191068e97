# On one core, a cache that dies in the pack delays a short start (open)

**Found by** a model. [The first entry](bad-cache-delays-a-start.md) has the earlier figures and attempts.

**Shows as.** Two plain starts differ by more than 200 ms on a shared machine, which hid where the delay is. `faults/lib/start-delay/pairs.py` runs a plain start and ours at once on one core, and compares their CPU times. Nine pairs gave these delays in ms, where a plain start took 640 to 690.

| The cache | Median | Slowest |
| --- | --- | --- |
| Is dead | 41 | 64 |
| Cuts each connection after 100 KB | 120 | 139 |
| Dies after 200 KB | 126 | 142 |
| Dies after 1 MB | 116 | 148 |
| Dies after 3 MB | **200** | **221** |
| Is sound | 226 | 259 |

The delay grows as the machine slows. When a plain start took 960 ms, the death after 1 MB cost 271. Such pairs take twice as long by the clock, which overstates what the agent does by the clock.

A longer start earns the time back if it gets code. With 100 requests in place of one, the death after 3 MB made it 120 ms sooner than plain `java`, while the cut after 100 KB cost 182.

**Cause.** The agent's work takes the service's only core. An instance cannot tell that a cache will die, so it spends what it would on a sound one.

**What failed.** Each was measured beside the unchanged version, in ms of median delay.

| Attempt | Death after 3 MB | Why it is not in |
| --- | --- | --- |
| [Only hot methods until the pack is whole](../patches/only-hot-methods-until-the-pack-is-whole.patch) | 239 for 256 | Too little. |
| That, and 3 MB/s after the first megabyte on one core | 363 for 330 | No gain. With a sound cache, 400 requests ended 545 ms sooner than under plain `java`, in place of 904. |

**Not built.** Reading the whole pack as raw bytes before any of it is opened would bound the loss near the second row. But a start on one core would then get no code from a slow cache until the end, and none from one that dies.

**Fix, in part.** On one core the tripwires are now laid only once the cache has brought an entry or a whole answer. These are median delays in ms of CPU time, from 15 rounds in which plain `java` and both versions ran at once on one core. A plain start took 800 to 900.

| The cache | Before | After |
| --- | --- | --- |
| Cuts each connection after 100 KB | 182 | 154 |
| Dies after 3 MB | 243 | 238 |
| Is sound | 230 | 230 |

Of the 154, the gate's thread has 57, the follower 22, the main thread 20, the links about 15, and the compilers 33. It is spread over some 450 classes. With more cores the tripwires overlap the first request, and are laid as before.

**Why the rest stays.** Until a cache dies it looks like a sound one, and so costs what a sound one would. On one core that work comes out of the service's time, and a start this short ends before the code has earned it back. A design could keep the 200 ms for every such cache only by doing no work on a pack until it is whole, or until the service has answered, which the agent cannot see. The first leaves a sound cache's 230 ms as they are, and gives a slow cache's users no code meanwhile.

**Test.** `faults/claims/start-is-late-on-one-core`, which is expected to fail. `faults/claims/broken-cache-costs-one-core-its-tripwires` holds the fix, and fails without it.
