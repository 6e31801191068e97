# A loop over floats stayed slow beside a virtual thread

**Found by** a model tester, in [the fix for NaNs](nan-bits-differ.md).

**Showed as.** Under G1, a service that had run a virtual thread took 769 ns for a loop that had taken 75.

**Cause.** The tests for NaN kept shared code from using vectors, and that instance never handed the code over.

**Fix.** A seeder's first compile of arithmetic in or below a method with a loop has no tests. If C2 has used vectors in it, the seeder keeps that code and shares none, so each JVM compiles the method as plain `java` does. Otherwise C2 compiles it again with the tests. The case then took 66 ns, and 71 beside the virtual thread, where plain `java` took 73.

**Cost.** Methods with both vectors and floating-point arithmetic start cold, and a seeder compiles the other loops with such arithmetic twice. Those still pay for their tests until they are handed over. So does a loop with vectors of 16 bytes or less, as without AVX, because the VM does not mark such code.

**Test.** `faults/claims/floats-stay-slow-beside-a-virtual-thread`, which we saw fail without the fix.
