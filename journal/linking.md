# Linking classes that were compiled apart

## The problem

The loader assumed that one run of javac had written every class. Plugins break that daily. One that overrode a method
which had since become final gave one answer interpreted and another optimized, because the optimizer binds a final method
without a claim. The fuzzer had missed all of this: its only stale class had missing or conflicting interface methods.

We read the loader against chapter 5 of the JVM specification, wrote the table in `LinkingTrapsTest`, and gave the fuzzer a
second program for each seed (`Upgrade`): a build that changes in random ways under plugins compiled before. On 47fac62,
23 of that test's 25 cases fail.

## Verification

A plugin that passes a `Leaf` for a `Base`, which it no longer extends, reads the wrong fields. Only a verifier notices.

| Option | Result |
| --- | --- |
| Write a whole verifier | Not built. It would be a large second copy of what the host has, run by a cold JVM. |
| Have the host define and link a copy of every class | Lanternpay's start and 200 requests took 918 ms of CPU, against 674. |
| The same for plugins and their supertypes only | Chosen. `Verifier` is short, and costs nothing until a plugin loads. |

The figures are medians of 9 alternating runs, interpreted, on one core of a machine with a load of 30 on 32 cores. To repeat
the second, make `GuestModule.needsVerification` true for all but the library.

`fleetwarm check` verifies a whole build before a deploy; Lanternpay's 1,591 classes take 1.6 s.

### Stale jars in the build

That left a build that mixes stale jars. Its interpreter refused a call on the wrong class, while optimized code, which binds a final
method by the declared class, ran it. Code from a compiler can go stale in only one way that linking misses: it relies on one class extending another.

| Option | Result |
| --- | --- |
| Verify a class before it is optimized, and keep one that fails interpreted | Not sound. The stale class hands its object to a sound one, whose optimized code trusts it. |
| Verify the whole build in the background, before any compile | Not built. Every compile would wait 1.6 s, and longer for each unused jar. |
| Check receivers in optimized code | Not built. It would be paid on every call and field access, for good. |
| `TypeFlow` on each routine, as it is decoded | 78 ms for 7,400 routines |
| The same, only where `Mentions` finds two classes | Chosen. 134 routines are left. The start went from 721 to 740 ms of CPU at the median of 11, and from 665 to 693 at best. |

We wanted it free, and it is not. With two hash sets in `Mentions` it cost 58 ms, since the host runs all this cold. Keeping `TypeFlow` from the
host's compilers made it slower. Cached code pays nothing: it exists only for routines that passed in the same build.

The verdict must not depend on when a routine is decoded, so it cannot look at plugins, which come and go.

### Where the build names a plugin's class

That left a gap: the build passes a plugin's `B` for an `A`, which it no longer extends. In `StaleBuildTest`'s 13 ways the interpreter threw the wrong
error 11 times, and twice used `B`'s field as `A`'s.

| Option | Result |
| --- | --- |
| Load the plugins and check when the routine is entered | Not built. A routine that uses a plugin on one path would fail on all paths while that plugin is missing. |
| Check when a plugin loads | Not sound. An instance that runs cached code has not decoded the routines that name it. |
| Keep such routines interpreted | Not built: slower, and their callers with them. |
| A constant before the instruction, whose resolution is the check | Chosen (`Conversion`). |

The interpreter, the optimizer and the claims needed no change: an unresolved constant is already an exit, and a resolved class already claims its plugins.
Only routines with such a place are decoded twice, and optimized code drops the constant. Which places get one depends on the build alone, since
frame states name instructions by index. So a class that this library cannot load gets its constant too, and passes when that is resolved.

### Verifying classes that name strangers

`Conversion` is gone. It failed at the instruction, where `java` fails the whole class. A *stranger* is a class that is neither the JDK's nor, with all its supertypes, the build's.
A class whose pool names one now goes to the host's verifier before it is initialized, as plugins do. That depends on the build alone, so all instances agree.

It is not free. Lanternpay has no stranger, but its pools have 842,000 entries, of which 110,000 name classes. Thread CPU time, on a machine with a load of 60:

| Search | Timed alone | Start and 200 requests: median and best of 21 to 45, against ad5bf258 beside it |
| --- | --- | --- |
| All entries, at initialization | 45 to 84 ms | 1,152 and 807 ms, against 1,009 and 726 |
| The same, on the raw bytes | 41 to 53 ms | 1,035 and 802, against 946 and 744 |
| Entries listed while the file is in the processor's cache (chosen) | 5 ms, and 37 to 41 ms | 1,143 and 852, against 999 and 755 |

We took the walk for the cost, twice. It is decoding and looking up the names. We accepted a start that is about a tenth slower, since the other choice was a wrong answer. `prepare -cp` stores the result, so a prepared build pays only the 5 ms.

### Checking a class as a whole

One difference was left: `TypeFlow` ran as a routine was decoded, so a stale method failed alone, where `java` refuses its class. It now runs on all routines before their class is initialized,
and a class that fails goes to the host's verifier. We had put that off because verifying every class costs 244 ms, and had not timed this cheaper way.

| Lanternpay, not prepared: CPU time on one core of a busy machine, median and best | Before | After |
| --- | --- | --- |
| Interpreted, 200 requests; 9 alternating runs | 960 and 840 ms | 1,000 and 870 ms |
| Warm, 5,000 requests; 11 alternating runs | 1,670 and 1,410 ms | 1,790 and 1,620 ms |

A warm start pays more, since it now decodes routines that it never interprets. `prepare -cp` stores the verdicts, so a prepared build runs no `TypeFlow` at all.

A model then tried 39 stale shapes, and nine still differed from `java`, alike in every tier. `TypeFlow` read neither handlers' types nor stack map frames, and a method reference or lambda did not link
its class when it was made. We thought that only the host's verifier on every class would close the first two, for 244 ms.

That was wrong. `StackMap` reads the frames in a hundred lines, and the class of a site now has its target and interfaces verified before it is initialized. `TypeFlow` then meets every pair of classes that `java`'s verifier compares,
so it also finds the strangers that matter, and the search of each pool is gone. The fuzzer found no fault in 600 programs. A second model then found a reference whose parameter no longer fits, which now fails too.

We hoped that this would win back the start, and it showed no gain. Lanternpay's start and 200 requests, not prepared, took this much CPU time on a very busy machine, in 11 alternating runs:

| Version | Median and best |
| --- | --- |
| ad5bf258 | 1,060 and 880 ms |
| f57a4e7b | 1,180 and 950 ms |
| With frames, handlers and sites | 1,220 and 1,030 ms |
| The same without the search (chosen, as it is less code) | 1,260 and 990 ms |

### Other checks

The other checks (supertypes, access, kinds of member) run on every class. In 25 alternating runs of the same start they
took it from 663 to 688 ms of CPU.

## Choices

- **Errors, not stops.** What fails on the stock JVM now throws the same error. What only this library lacks still stops
  the guest, since a handler must not hide it. Reflection on the host's library tells the two apart for an inherited member.
- **A failed reference stays failed**, as the specification says. Another instance's code would still make the call once the
  plugin has appeared, so the plugin's claim is broken in a process that ever missed it.
- **Stand-ins for inherited interface methods.** `invokeinterface` must check the interface that it names. Resolving to an
  abstract routine of that interface made the interpreter, the optimizer and the claims right at once, with no new instruction.
- **One link for each super call and lambda site**, keyed by its offset in the class file, which is the same in every instance.
- **Subtypes are looked at once.** A hierarchy claim used to go through all subtypes whenever one was added. With 4,000
  subtypes and 240,000 requests a cache-free replay took 25 s. It now takes 0.8 to 0.9 s, cache-free or warm.

## NaNs and messages

On x86 the sum of two NaNs is its first operand, and the host's compilers swap operands. Making every NaN the same where a guest
reads its bits would have cost nothing, but `0.0 / 0` and a stored payload would then differ from the stock JVM. `NaNs`
instead tests each result and applies the processor's rule itself. The matrix kernel took 11.8 to 12.0 ms a batch, against
11.6 to 12.0 (four runs each).

A hot host throws a shared `ArithmeticException` with no message, on JDK 25 also for `addExact`. The JVM option that stops
this would not reach a program that embeds the runtime, so the message is now restored from the name of the native.

## Wrong guesses

The fuzzer corrected these within its first 600 seeds:

- We took a static final method in a superclass to forbid an instance method of that name. The stock JVM allows it.
- A reference to a protected constructor fails with `IllegalAccessError`, and one to a protected method of another object
  with `BootstrapMethodError`. Both had passed as plain calls from a subclass.

It also showed a limit of its own. `ForcedExits` takes any branch to an exit for a guard. Where two paths join at a class
that cannot be resolved, forcing that branch changes the program. `Upgrade` writes no such join.
