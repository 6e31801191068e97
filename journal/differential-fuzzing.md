# Differential fuzzing

## The problem

A wrong answer from cached code needs three things at once: a bet, a process in which it is false,
and a path that shows it. Ordinary tests have one process and few surprises. We wanted programs that
nobody wrote, in pairs of processes that are alike enough for entries to go in and different enough
for them to be wrong.

## Choices

**Java source, not bytecode.** The runtime promises only what javac emits, and the optimizer relies
on javac's layout of loops. A bytecode generator would be faster and would mostly find inputs outside
the contract; we did not build one. The price is javac: 45 ms of CPU for a program of 18 KB, and 60%
of the samples in a profile of the fuzzer. A program of one line costs 15 ms, so compiling many
programs at once could save about a tenth of the whole, and we left it.

**One run of javac for several.** Plugins that differ in bytes, and classes that miss or inherit
conflicting methods, need separate compilation. Instead `P__one`, `P__two` and `I__old` are compiled
together, and ASM strips the suffixes.

**In one JVM.** The stock side is a class loader with its own stand-in for `System`. Ours is the real
tiering behind a wrapper of its `Tier` interface, with real packs and no network. Standard error is
compared only between our tiers, which gives identity hashes, interning and overflow depth an oracle.

**Stress by tampering, faults by patching.** Forced exits rewrite installed instructions, and planted
faults are ASM patches in a test's class loader. So the product has no switch that skips a check. The
price is that the lab knows which instructions have a real frame state. We got that wrong at first:
the first 300 programs gave 18 "faults", every one of them ours, because a division by a constant
names a state that it never uses.

## Zero faults proved little

With that mended, 2,000 programs found nothing. To learn whether that meant anything we planted 23
faults in copies of the sources, one at a time, and counted programs until the first failure. The
first generator computed plenty in its locals and hardly ever read them, so it was blind to the two
classic mistakes of a register allocator. The second (ab02ad5) reads locals in handlers and before
returning, swaps them in loops, and overwrites them behind calls that may throw.

| Planted fault | First generator | Second |
| --- | --- | --- |
| No `Initialized` claims | 1 | 18 |
| No `ConstantValue` claims | 77 | 25 |
| No `Unwritten` claims | 2 | 1 |
| No `ExactClass` claims | 57 | 43 |
| No `SameObject` claims | none in 123 | none in 400 |
| No `SoleTarget` claims | 37 | 2 |
| No `PluginDigest` claims | 3 | 5 |
| Loads reused across an effect / a loop's head / a join | 3 / 3 / 15 | 1 / 2 / 9 |
| An old restart point kept across an effect / a loop's head | 1 / 15 | 1 / 11 |
| A join of values taken to be non-null | 4 | 13 |
| Liveness ignores handlers | none in 123 | 4 |
| Parallel moves in any order | none in 123 | 2 |
| A cycle of moves broken wrongly | 18 | 2 |
| A call's result overwrites a value of its frame state | none in 123 | none in 400 |
| No null check on a devirtualized call | 7 | 18 |
| Inlined calls don't count as depth | 61 | 11 |
| Discarded code stays valid | 1 | 1 |
| A call / a barrier returns into discarded code | 7 / 34 | 1 / 256 |
| An unused literal is not interned | none in 123 | none in 400 |

Each figure is one search from seed 0. The first generator's searches ended at its 124th program, on
which javac 17 crashes (a pattern after a boxed condition).

The three survivors have hand-written tests that fail when they are planted. Planting faults also
showed that four of the hand-written traps were never sprung. In one the receiver was a constant, so
the optimizer used `ExactClass` and never made the claim under test. In another the code had no barrier
where the test meant to have one. A trap test that has never failed is a guess.

## What was found

| Found by | Fault | Fix |
| --- | --- | --- |
| Reading, then a trap test | An inlined static call skipped initializing a class that has no initializer. That step also interns its string constants, so `String.intern` could tell the tiers apart. | 624b607 |
| Mutated entries | A malformed descriptor threw from inside ASM during linking, which stops the guest. Any failure to link is now a refusal. | 624b607 |
| Extended claims | A claim with bytes left over was accepted. | 624b607 |
| Reading, then a trap test | A claim on `System.out` waited for ever in a process that had not loaded `System` yet: library classes without an initializer became initialized with no event. A lost entry, not a wrong answer. | be12074 |
| The fuzzer | For conflicting default methods behind an interface call, JDK 17 throws `AbstractMethodError`. We throw its superclass `IncompatibleClassChangeError`, as JDK 25 does. | Kept. The fuzzer counts both as one. |

We expected the fuzzer to find most faults and reading few. It was the other way round, and the
fuzzer's use has been to guard the rewrites of the interpreter and the executor for speed. It could not
have found the lost entry: outputs were right, and its programs load `System` first thing. It now also
requires that a publisher's twin ends with no entry waiting.

## The long run's four alarms

In 100,000 programs optimized code never differed from the interpreter, but four times the stock side
did, and none of the four replayed. Each pair of digests differed by a power of 31: one noted value was
one less on the stock side. In the one that we traced, it was the count of suppressed exceptions on a
`NullPointerException`. A loop around `new String(s)` showed how: after some 5,800 calls the host throws a
preallocated exception, which ignores `addSuppressed`. The lab now runs with
`-XX:-OmitStackTraceInFastThrow`, and compares what it compared before. We did not trace the other three,
and did not repeat the long run.

## What it does not reach

Programs are small, so the limits of the code's form have their own tests (`LargeRoutineTest`). They
use little of the library, so the runtime's corpus also runs in every tier (`CorpusTiersTest`). Only
one run in five compiles on another thread, a seed does not replay that one, and all of it ran on x86,
whose memory order hides some races.
