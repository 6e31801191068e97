# The form of cached code

## The problem

An entry has to be cheap to ship and to install, fast at once in a new JVM, and able to hand a running frame back to the
interpreter. Full Lanternpay has 3,000 hot flows and a budget of 5 MB, which is 1.7 KB each with claims and frame states.

## Options

| Form | For | Against |
| --- | --- | --- |
| Host classes | The host's JIT would make them fast in the end | Every instance has to warm up 3,000 host methods again. The design's prototype measured 273-360 ms to install them, then 20 s at a third to two thirds of an executor's speed. Not built again. |
| Register code for one loop | Installing is decoding an array. The host compiles one loop, once. | It never gets as fast as native code on a tight loop. |
| Profiles only | Nothing to validate | Every instance still compiles. Built and measured in `code-or-profiles.md`. |

Register code it is. One check of the prototype's finding came for free: stock JDK 25 on one core was still compiling
Lanternpay after 150 s.

## Decisions inside the form

**Constants live in registers.** They are copied in on entry, so there are no "register and immediate" twins of each
opcode. The loop has half the cases, and the host's compile of it is paid on every start.

**The host does the checking.** A field load is `((GuestObject) r[b]).prims[c]` and nothing else. If the host throws, nothing
has changed yet, so the frame exits and the interpreter does the instruction again and throws the guest's exception. There is
one place that words exceptions, and so they cannot differ between tiers.

**Guards share one frame state until something has an effect.** The interpreter just does the pure work again. A run of
guards and pure inlined calls needs one state. The alternative, a state for each guard with
its chain of inlined frames, was not built.

**Handlers are not compiled.** Anything thrown goes on in the interpreter and re-enters at the next hot loop. This removed
exception edges from the optimizer altogether. It costs services that throw on their hot path, and we have not measured one.

**The stack's depth is the frame's index.** An inlined call skips an index, and code is not entered within its own inlining
depth of the limit. So the overflow comes at the same call in every tier, with no counting in optimized code.

**A literal is loaded by an instruction, and is not a constant.** The first plan was to intern literals when linking. But
`s.intern() == s` is true only if nobody has evaluated an equal literal before, so linking would have been visible.

**Fields are indexes, not symbols.** The fingerprint and the digest claims fix every layout. For the same reason a claim finds
its static by position. It first went by name: a warm start then spent 54 ms in `String.equals` alone, and kept three strings for each of 53,000 statics.

## What we got wrong

**One loop for everything was slow.** The first executor had calls, allocation and arithmetic in one `switch`. Its machine
code spent about 55 instructions on each dispatch, most of them spills: one call anywhere in a loop puts all of its variables
on the stack. The interpreter had the same fault. Each is now a call-free inner loop and an outer one for the rest (b41e2c4).

| ms a batch, `lab kernels`, loaded machine | Interpreted, before | after | Optimized, before | after |
| --- | --- | --- | --- | --- |
| sieve | 93 | 62 | 21.5 | 16.0 |
| matrix | 47 | 32 | 15.7 | 10.2 |
| sort | 64 | 41 | 13.7 | 7.0 |
| interfaces | 47 | 38 | 16.9 | 10.3 |

What is left is C2 computing every case's common subexpressions ahead of the jump, about 35 instructions. That is why
array loops are still five to seven times slower than under `java -Xint`, whose interpreter is assembly.

**We did not read the emitted code until late.** The first golden test showed a dead `lcmp` in front of the guards on longs,
kept alive by a frame state taken one instruction too late.

## Result

The pack of full Lanternpay is 2.0 MB for about 6,000 entries, 0.8 MB of it claims.

## The code as built

Code is an array of 64-bit register instructions with symbolic references, run by one loop. For this source:

```java
static long fee(long amount) {
  long fee = Settings.HOUSE.apply(amount * Settings.RATE) + Settings.FLAT;
  return Settings.doubled ? 2 * fee : fee;
}
```

the optimizer emits:

```
   0  lmul p0, p0, 3
   1  ladd p0, p0, 40
   2  return_prim p0
claim: Tariff$Settings is initialized
claim: Tariff$Settings.FLAT is 20
claim: Tariff$Settings.HOUSE is an object of class Tariff$Flat
claim: Tariff$Settings.RATE is 3
claim: Tariff$Settings.doubled is false and has not been written since initialization
```

It inlines, devirtualizes, folds constants and branches, numbers values and loads, drops checks and dead code, and turns
paths that the profile never saw into exits. Inlining is limited by the code that it leaves, so whatever folds away is
free. A path that runs in under 3% of calls gets barriers and calls, and makes no claims that a young process would wait for.

Exception handlers, `throw` and multidimensional `new` are not compiled. The frame goes on in the interpreter, and enters
optimized code again at its next hot loop. A routine that needs more than 4,096 registers or symbols stays interpreted.

## When a bet is lost

| What happens | Response |
| --- | --- |
| Cached code has folded the default of a setting that is given here | The routine is compiled to read that [private](../runtime/README.md#secrets) static, and published. Instances with any value can use that variant. |
| Code exits 32 times within 4,096 entries | It is discarded for good, and the routine is profiled further. After three such compiles it gets all of its paths. |
| A routine's code is discarded twice because claims broke | Its own bytecode stops folding flags and assuming sole targets. The routines that it inlines still do. |

Code compiled after either of the last two carries a higher *grade*, and receivers try the highest first. Code compiled before its routine
was hot has the lowest.
