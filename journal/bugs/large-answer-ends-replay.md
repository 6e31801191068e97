# One large answer ended replay or serve

**Found by** a model tester, during the fixes.

**Showed as.** An answer of 130 MB in a heap of 256 MB ended the instance with "out of memory".

**Cause.** The answer was copied whole, as bytes, outside the guest.

**Fix.** `replay` encodes it in pieces. `serve` answers 500, as if the guest had run out of memory, and goes on.

**Cost.** None.

**Test.** `faults/small/large-answer-ends-replay`.
