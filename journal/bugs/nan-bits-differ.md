# The bits of a NaN differed

**Found by** a model tester. e0f0cbc has it too.

**Showed as.** Two NaNs with different bits met in a sum or product, and a fresh instance's result had the other one's bits. Plain `java` changes its answer too, once the method is hot. The language allows either.

**Cause.** The processor keeps the first operand's NaN, and C2 swaps operands. It also drops `x * 1`, `x / 1`, `x - 0` and a conversion there and back, each of which quiets a signalling NaN in the interpreter.

**Fix.** In a seeder, `record/NanChecks` adds a test after each instruction of floating-point arithmetic. A NaN drops the code, and the interpreter computes it again. Where the seeder itself has met a NaN, C2 compiles as usual and the entry is refused.

**What failed.** Refusing each compile with a sum or product of floats passed the case, but hardly any code that computes with floats would be shared.

**Cost.** A loop with such tests is not vectorized. These are the nanoseconds of CPU time for 1,024 doubles in a seeder, each the best of 25 rounds in one run on busy cores:

| Loop | Before | After |
| --- | --- | --- |
| `b[i] = a[i] * 0.5 + b[i] * 0.25` | 151 | 881 |
| A dot product | 602 | 793 |
| The length of a path, with a square root | 2,496 | 2,795 |

So such arithmetic counts as a handicap, and an instance hands that code over to its own compilers if it takes 0.8% of the time. Where nothing is handed over, the cost stays for good. So [code with vectors is not shared](floats-stay-slow-beside-a-virtual-thread.md).

A seeder of the sample `routes` had published 2,907 methods when `explain` listed none as refused for a NaN. The other samples were not run.

**Left.** The JVM's own compilers still change the bits, as under plain `java`.

**Test.** `faults/claims/nan-bits-differ`, and `faults/claims/nans-keep-their-bits` with eleven kinds of arithmetic. Both fail without the fix.
