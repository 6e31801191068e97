# Provisos, NaNs, holds and the bare start

A model that wrote none of them read 21a29896, 547e47e5, cb891170, c645e9ee and ee747dbd, and ran 4d0d0b7a beside 748aea34 for about 20 minutes. The changed tests were read, not run.

## The old tests

| Test | Change | As strict? |
| --- | --- | --- |
| `list-of-classes-keeps-a-dead-plugin` | Adds `ExitOnOutOfMemoryError` | Stricter. It still passes if the seeder gives up. |
| `c1-forgets-a-failed-resolution` | Two comments | Yes |
| The cases that lost their `OPEN.md` | Must pass now | Stricter |
| `HandicapsTest`, `ServingTest` | Only additions | Yes |
| `Storm` | Two more arguments | Yes |
| `Races` | Hears of a seeder that gives up through `Standing` | Yes: `giveUp` leads to the state that fails it. |
| `JvmOptionsIT` | Three commands must start with the agent, where they had to start without | Stricter. Outputs are still compared with plain `java`'s, and the archive must now load. |

Two later commits changed tests for the sake of ee747dbd.

- f7675fa7 adds `-Xlog:disable` to the archive's command, as its old place did. That hides nothing here: both JVMs print the same four lines, with other times.
- 4d0d0b7a makes **`AotIT` weaker** for `-m`. It required the service's class to come from the cache, and now requires that it does not. docs/aot.md says so too. But only the lack of a complaint now shows that the cache is used. It should require a class that only this cache can give.

## What broke

Each is an open case, and passes at 748aea34.

| Case | Since | What goes wrong |
| --- | --- | --- |
| `claims/full-heap-skips-a-finally` | cb891170 | An `OutOfMemoryError` passes `catch` and `finally`, and a lock stays held. |
| `claims/unreported-allocation-skips-the-exit` | cb891170 | `ExitOnOutOfMemoryError` is not set off. |
| `claims/floats-stay-slow-beside-a-virtual-thread` | cb891170 | A loop stays ten times slower where nothing is handed over. |
| `seeder/failed-allocation-stalls-a-seeder` | 21a29896 | An allocation, the probe and C2 wait for each other. |
| `fingerprint/tools-library-makes-the-fleet-cold` | c645e9ee | An attached tool's library gets a proviso. |

The first three are worse than what cb891170 mends, which plain `java` shows too once it is hot.

## What held

- 400 generated methods on floats and doubles gave plain `java`'s bits in 14,400 calls, under each of the four collectors.
- Large allocations that failed in three threads, one of them virtual, repeated or skipped no side effect, under each collector.
- A dozen starts with `-m` or `--limit-modules` matched plain `java`, with archives, other agents and `-Xcheck:jni`.

## Leads

- A seeder whose threads meet failed allocations as it exits took about 20 s longer, in three of three runs. Probably a suspended thread still counts as waiting in `Holds`.
- An undeclared file that an earlier run has generated on the seeder's host should get a proviso, and make fresh hosts cold. That was only read.
- `Handicaps` counts no calls of `Math.max` or `fma`, though they get tests for NaN too.
- README.md still lists `launcher/main-module-gains-a-module`.
- The waits in recursions and `Standing` were only read.
