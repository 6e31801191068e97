# The bits of a NaN differ (open)

**Found by** a model tester. e0f0cbc has it too.

**Shows as.** Two NaNs with different bits meet in a sum or product, and a fresh instance's result has the other one's bits. Plain `java` changes its answer too, once the method is hot. The language allows either.

**Cause.** The processor keeps the first operand's NaN. C2 swaps operands as it matches instructions and allocates registers.

**What failed.** A seeder refused each compile that had parsed a sum or product of floats. The case then passed, and a seeder of `javac` lost only 6 of 1,840 methods. It was not kept, as hardly any code that
computes with floats would be shared.

**Left to try.** A test for NaN after each such instruction, which traps to the interpreter. [The small runtime](../linking.md#nans-and-messages) tests each result so. In C2 that takes a hook in the parser, and would keep such loops from being vectorized.

**Test.** `faults/claims/nan-bits-differ`, which is expected to fail.
