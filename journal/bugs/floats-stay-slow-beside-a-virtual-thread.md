# A loop over floats stays slow beside a virtual thread (open)

**Found by** a model tester, in [the fix for NaNs](nan-bits-differ.md).

**Shows as.** Under G1, a service that has run a virtual thread takes 769 ns for a loop that took 75.

**Cause.** The tests for NaN keep shared code from using vectors, and that instance never hands the code over.

**Fix.** None was tried. The fix for NaNs stays, as it prevents wrong answers.

**Test.** `faults/claims/floats-stay-slow-beside-a-virtual-thread`, which is expected to fail.
