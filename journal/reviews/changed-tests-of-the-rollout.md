# The tests that changed with the faster rollout

A model that wrote none of them read each test and case of f2149ea4 that was changed or deleted by 78064f5b, and the new ones. It ran only those under "Mended or restored". It did not read `thrice-the-calm-load-stops-the-cache` or `lib/crowd/load.py`.

## Mended or restored

| Test | Verdict |
| --- | --- |
| `stack/full-hand-over-changes-answers` (deleted) | Its cold read of a mapped file held a fix that nothing tested any more. It is back as `claims/handed-over-read-goes-on-after-a-fault`, which passes on JDK 25 and 21, and failed its one run with `RawAccessors` sparing handed-over code. Its ring through a method handle is not back. |
| `stack/hand-over-overflows-on-large-levels` (deleted) | It held `DepthChecks`. [Another model](a-faster-seeding.md#the-guards-of-a-hand-over) has brought it back. A smaller one of ours caught that guard's absence in only three runs of five, and was dropped. |
| `MeasurementsTest`, a silent instance | Its lower bound followed the shorter windows, and its upper one did not. That is again 100 s past two windows. |
| `EmbeddingTest`, reports trim the pack | **Narrower, by this reader's own change, which nobody else has checked.** It failed in CI, since a pack now [keeps a later variant](../bugs/early-installs-keep-later-entries-out-of-packs.md) until one is rejected, and no instance tries a later one of the same grade. Nodes cannot see grades. The variant that readers take now comes last, so the other order stays untrimmed. |

## Eased or narrower

| Test | Verdict |
| --- | --- |
| `RankingTest.choose_everyoneInstallsTheBest` | Narrower in the same way, on purpose. Two new tests cover a later variant. |
| `library-maps-a-file` | Narrower. The first downcall now ends the claim, so its three ways are one, and its control no longer shows that a library which maps no file keeps the code. Only Netty's case does. |
| `preloaded-library-wraps-mmap`, `library-maps-a-file-at-a-bad-moment` | The same comparisons, but the watch on `mmap` that they broke is gone. They guard little now. |
| `savings-miss-a-slow-build` | It lost the automatic repair with that feature. It checks that reports change nothing only once, right after the verdict. The verdict and `reseed` are as strict. |
| `CompilePlanTest`, payments' order | Narrower on purpose: the first list holds only hot methods, but a hot one may now come after a lukewarm one. |
| `CompilePlanTest`, callees first and cycles | The order is gone, and a cycle may take any. Three tests of the forecast check exact orders. |
| `SettlingTest`, a small program | Eased on purpose: a busy one opens after 1.5 s of CPU time in place of 0.4 s. The old limit was the bug. |
| `ElectionTest.seeder_lostWhileAllNodesRestart` | It now needs the survivor to be idle. A new test has the lone seeder, but only with stamps. |
| `VerdictTest.absurdReports` | Slightly narrower: no window has an absurd length or amount of work. |
| `NotesTest` | It lost the list of crowded owners, whose warning is gone too. The limit is still checked. |
| `LotteryTest` (deleted) | The draw by size is gone. Nothing tests a percentage between 0 and 100 now. |

## Deleted with their subjects

| Test | Verdict |
| --- | --- |
| `killed-seeder-leaves-a-pack-half-made`, `SearchTest` on half-made packs | No instance waits for a profile. `early-start-keeps-its-own-code` shows 20 calls to be enough without a heat map. |
| `clock-ahead-undoes-a-repair` | No stage's time decides anything. `RepairTest` has a clock that goes back. |
| `RepairPolicyTest` | `RepairTest` keeps the operator's requests and the stored stages, and `VerdictTest` the liar. |
| `AllowanceTest`, `PaceTest`, `CompilePlanTest.lacksCallers` | Their classes or entries are gone, and they held no other fix. |

## As strict or stricter

| Test | Verdict |
| --- | --- |
| The rest of `ElectionTest`, `ChoosingSeedersTest`, `restarted-nodes-forget-an-unfinished-seeding` | One seeder fewer, with the same times. |
| The record's `Features`, `Storm` and `features.py` | Stricter: half as many may seed, and all seeders are lost. |
| `CompilePlanTest`, payments' time and the sweep | The strictest of the three limits, and now for first releases too. |
| `large-job-seeds-at-every-run` | It has a harder trigger too. Its author ran it only in parts. |
| `MeterTest`, `ExtraCompilersTest`, `NativeMemoryTest` | Other values, and still exact. |
| `dashboard-shows-a-real-fleet` | Longer windows with the same ratios, so that they count as one period. |
| `FollowTest` | Any long poll counts, as the first has a random length. |
| `OverloadTest` | The old tests have the same load and limits. |
| `snapshot-hides-a-run-that-no-peer-saw` | The same check. Its form with a reboot is a new open case. |
| `DoorTest`, `ChannelsTest`, `ChainWriterTest`, `EditionsTest`, `DecoderFuzzTest`, `FakeNode`, `ModelCache`, `FakeHoldings`, `RecordedJit`, `forge/Pack`, `SimCluster`, `SimReader`, `lib/crowd/Fleet` | New signatures, or additions. |
| `FollowingTest`, `PublishAttemptTest`, `StopgapsTest`, `race/Steps`, `DisuseTest`, `PublishPacerTest`, `PacingTest`, `DivisionTest` | Additions only. |

## Unchanged, but on another path

At least nine cases still wait for two seeders, and get the second only because the first has no traffic. `busy-instance-blames-its-jdk` has the least room: it allows 30 s for that, which took 13 and 17 s on a crowded machine.

## New tests

Each asserts something, and reading found no race that fails one. Two can pass without meeting their fault on a slow machine: `trickling-entries-hold-the-compilers-back` if the trickle ends early, and `lock-is-freed-amid-a-write` if the write does.
