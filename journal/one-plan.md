# One plan for the seeder

**Problem.** Five classes fed C2's queue: `Schedule`, `Ascent`, `Sweep`, `Replacements` and the heir's `Agenda`. The seeder's phase lay in four more fields of its reader. An heir took another path than a first release, and only one sort had a unit test.
So a question such as "why does this seeder take four minutes?" needed real runs, and stayed open.

## The design

| Class | Job |
| --- | --- |
| `CompilePlan` | Has the one state, a `Stage`. Events only change its fields. `advance` is handed the time, and makes the requests. |
| `HottestFirst` | The plan's list of what goes before all else. An heir fills it as inherited methods become ripe. If none did, the plan fills it from the seeder's own profiles when the wait ends. |
| `Jit` | All that the plan may ask of the JVM. `LiveJit` is the real one, and the tests' `RecordedJit` replays a recording. |

We first meant the plan to hear only events, and to return a list of requests. But the VM drops a request without a word: for a method that C1 has, for a missing class, or in a redefinition. No event tells that, so the plan must ask. Hence the interface.

The recording is of payments: 6,208 methods with their heat at the wait's end, their frequent callees and C2's time for each. [A patch](patches/record-a-seeding.patch) writes it. The replay has no JVM that asks for compiles by itself, and no heat that grows.
It gave 41 s from the wait's end to the sweep's where the real seeder took 50, and it found [the four minutes](a-stopped-seeder.md) in under a second.

## What changed on the way

- C2 is reserved from the wait's beginning. Before, the JVM could queue methods between the wait's end and the making of the list.
- An heir's wait no longer lasts until its list is empty. The same reservation covers that.
- A second wait within ten minutes of inheriting now gets a list too.
- The next sweep is timed from the end of the last one, so that two never follow at once.
- Places in a pack outlast a retired build.

**Cost.** The product has 83 lines more, where we had aimed for fewer. The interface and its live side take 244.

## An heir's time

A trace of an heir of payments on two cores showed where its 47 s went:

| Seconds | What it did | Change |
| --- | --- | --- |
| 0 to 4 | The boot and the first requests made nine tenths of the hot methods ripe. | |
| 4 to 15 | C2 compiled 708 hot methods. | |
| 15 to 18.5 | It waited for 200 ms without a compile. | An heir does not wait, since inherited sizes already say what callers inline. |
| 18.5 to 35 | The sweep compiled 5,700 methods, with a pause of 100 ms after each batch to judge the load. | A calm service is judged once a second. That gained nothing for an heir, whose batches are long, and took a first release's sweep from 27 s to 15. |
| 35 to 47 | It waited for ten quiet seconds before it said that it was done. | An heir that has seen 100,000 calls of lukewarm methods is done once all is saved. That brings no entry sooner, but ends the round sooner. |

`lab releases --shape usual --rate 2400`, one chain for each row, on a busy machine, with every answer checked. Each cell has the first release and then the next. Speed is from one pair each, so three points are noise.

| | Nine tenths of the entries, s | Done, s | Entries | Speed |
| --- | --- | --- | --- | --- |
| Before, with no heat map | 51; 32 | 65; 43 | 6,586; 6,564 | 99.8; 96.9 |
| The plan alone, `--linger 40` | 53; 34 | 70; 47 | 6,599; 6,593 | 96.4; 95.2 |
| With these changes, `--linger 40` | 52; 29 | 67; 31 | 6,600; 6,608 | 97.8; 98.2 |

So the next release takes 31 s, which is 46% of the first's time. The gate of 35% is missed. Its one C2 thread works for 21 s, and can begin only at second 4. What is left is a second thread, or fewer lukewarm entries. Neither was tried.
