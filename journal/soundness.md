# Why the small runtime's claims are enough

[The manual](../runtime/README.md#claims) has the four rules and the kinds of claim. This is the argument for each kind, and how it was tested.

## Why each kind is sound

**`Initialized`.** A finished module stays finished, so the claim needs no watch once it holds. A
module whose initializer is still running does not count: its statics hold defaults and it may yet
fail. Each module is claimed by itself, because in a cycle a subclass can finish before its
superclass. Rare paths, and modules that were not ready at compile time, get a barrier instead. A
barrier is a call: the code forgets what it read before, and leaves if it was discarded meanwhile.

**`ConstantValue`.** Only its own initializer can write a final static, and the claim waits for
that to end. Values are compared as bits, so `0.0` is not `-0.0`. Only the static itself is folded,
never a field or element of the object that it points to.

**`Unwritten`.** Every store to a static goes through `Field`. Storing the same value again changes
nothing. The first different value ends the static's life as a constant for good, and discards the
code before the next instruction. Optimized code never makes that store itself: it leaves, and the
interpreter makes it.

**`ExactClass`** and **`SameObject`.** An object's class and identity never change, so both follow
from the static staying constant, which both also check and watch. No object travels in an entry:
the consumer reads its own static when it links. A literal travels as an index into its constant
pool, and is interned when the guest first evaluates it.

**`SoleTarget`.** The check asks `Dispatch.select`, the method that real calls use, for every
concrete subtype that may have instances. So default methods, re-abstraction, conflicts and methods
that only share a name count exactly as they do in a call. A class has no instances before its
initialization begins, and it joins the hierarchy at that moment, before any initializer of it or of
its supertypes runs. With no subtype at all the claim holds, and the receiver can only be null: the
code keeps its null check, and for an interface its type check. Library types get no such claim,
because strings, boxes and arrays are not listed under them.

**`PluginDigest`.** The fingerprint does not cover the plugin path. So whenever the optimizer looks
at a module, it claims the digest of every plugin among that module and its supertypes. The digest
is of the bytes that were loaded, and a loaded module never changes.

## Deoptimization

Optimized code carries **frame states**: for one point, the interpreter frames of the routine and of
everything inlined there, with the register or constant that holds each live slot. The interpreter
takes over from them in one of three ways.

| Cause | The innermost frame |
| --- | --- |
| A guard fails, an instruction would throw or finds the heap full, a store would change a fact, or a barrier returns into discarded code | runs again from a state since which nothing has had an effect |
| A call returns into discarded code | takes the result, and goes on behind the call |
| A call or barrier throws | looks for its handler |

Facts change only inside calls and barriers, so checking after those reaches every suspended frame.
Optimized code has no handlers and makes no exception of its own, so messages are the interpreter's.
An inlined call still counts towards the stack's depth, and code is not entered where its inlined
calls would pass the limit, so the stack overflows at the same call in every tier.

The heap runs out alike too. A call clears its frame when it ends. When an allocation fails, every
running frame drops all but its operands and live locals, and the allocation is tried once more.

A profile is a guess, never a claim. An unseen branch, receiver or bad index becomes an exit. Code that
keeps exiting is discarded, and the client never delivers one variant twice. After three wrong
guesses of its own, an instance compiles the routine with all its paths.

## How this is tested

The tests are in `lab/src/test/java/fleetwarm/lab/fuzz`. They run the real runtime, optimizer,
tiering and pack format in one JVM, without the network.

### Differential fuzzing

```
./fleetwarm lab fuzz --programs 1000                    # about 0.2 s of CPU a seed
./fleetwarm lab fuzz --first 4711 --programs 1 --print  # show and replay one
```

A seed gives a service of about 20 KB of source, and two histories that differ in settings, plugin
bytes and the order of events. It also gives a second service, whose plugins were compiled against an
older form of its build. Each history runs on the stock JVM and in the interpreter. Five more
runs publish and consume entries, with random thresholds, delivery steps, late or concurrent compiles
and forced exits. All must print the same. Identity hashes, overflow depth, interning and runtime
messages are compared between this runtime's tiers only. No entry may hold the secret setting.

At every interpreted call and loop jump an **audit** evaluates each claim of all installed code, one
by one. It takes only the list of claims from the ledger, and no verdict or watch. One test also
patches the audit into every install and every change of fact.

`./fleetwarm lab fuzz --programs 100000` on commit `be12074` (JDK 17, AMD EPYC, 3.2 hours of CPU):

| What | Count |
| --- | --- |
| Programs on which all tiers and the stock JVM agreed | 99,996 |
| Programs on which optimized code differed from the interpreter | 0 |
| Programs on which the stock side differed from the interpreter | 4 |
| Routines compiled; entries installed; entries refused | 5.5 million; 3.8 million; 600,533 |
| Code discarded; frames deoptimized, forced exits included | 1.0 million; 212 million |

The four (seeds 27010, 34551, 87299 and 95992) pass in a fresh JVM. The likely cause is the oracle: a
hot host throws shared exceptions that ignore `addSuppressed`, which the lab's JVM options now turn
off. With that, 6,000 further programs (`--first 100000`) on commit `d334c69` gave no fault.

### Traps

Each of these programs runs with the publisher's entries arriving at every step in turn, and with an
exit forced at every guard and checked instruction in turn, and after calls. The tests of the gate
drive it directly instead.

| Trap | Test |
| --- | --- |
| A default method changes a target | `HierarchyTrapsTest.call_defaultMethod…` |
| Errors are targets | `call_reabstractedMethod…`, `call_conflictingDefaults…` |
| Same name, no override | `call_sameNameWithoutOverriding` |
| Receiver checks | `call_devirtualizedKeeps…` |
| An empty hierarchy; an absent target | `call_noImplementorYet…`, `call_expectedTarget…` |
| Late invalidation | `invalidation_comesBefore…` |
| Being initialized is not initialized | `InitializationTrapsTest.statics_beingInitialized…` |
| Failed initializers | `initializer_failsAfterHotUse…`, `GateTrapsTest.gate_releasesEntries…` |
| A finished subclass of an unfinished class | `statics_subclassInitializedBefore…` |
| Barriers are calls | `barrier_runsAnInitializer…` |
| Validation is invisible | `validation_runsNoInitializer…` |
| Static finals differ; their contents change | `ConstantTrapsTest.staticFinal_…` |
| Identity | `identity_…` |
| Suspended frames | `FrameTrapsTest.suspendedFrames_…` |
| The resume point | `resumePoint_…` |
| Inlining shows | `inlining_showsInNeither…` |
| Lost claims | `claims_ofRepeatedQuestions…` |
| Stale verdicts | `verdict_rememberedForOneEntry…` |
| Profiles are not facts | `profile_untakenBranch…`, `OtherTrafficTest` |
| A gap between check and install | `GateTrapsTest.gate_factChangesBetween…` |
| Answers that change during a compile | `gate_factChangesInTheMiddle…` |
| Numbers that only one node knows | `gate_sameIndexesMeanOtherClaims…` |
| An incomplete fingerprint; unknown kinds | `pack_ofABuildThatDiffers…`, `BadEntryTest`, and `BuildClassesTest` in `app` |

### The tests can fail

`PlantedFaultTest` loads a second copy of the product with one check patched out: each of the seven
kinds of claim, the watch, and the comparison of fingerprints. Each patch must give a wrong output
or fail the audit. The product has no such switch.

### Bad entries and secrets

`BadEntryTest` cuts an entry's code and claims at every length, corrupts every byte of the code's
checksum and body, and adds an unknown kind of claim. Each is refused and counted as
`rejected_malformed`, and the instance goes on. It also decodes, links and checks 100,000 mutants in
a JVM with 48 MB. `SecretTest` takes a secret into a static in 21 ways, and shows that instances with
different secrets publish equal entries.

Well-formed code is trusted: the fleet key says who may publish, and nothing verifies that code does
what its routine does, or that it lists all its claims.
