# `Math.floor` quieted a NaN

**Found by** a model tester.

**Showed as.** In shared code `Math.floor` changed the bits of a signalling NaN. Plain `java` does so too, but only once the method is hot.

**Cause.** C2 uses `roundsd` for `floor` and `ceil`, which sets the quiet bit. Their Java code returns the argument.

**Fix.** The [test for a NaN](nan-bits-differ.md) also comes before each call of `floor`, `ceil`, `rint`, `min`, `max`, `fma`, `pow` and `signum`, for each argument.

**Cost.** A comparison and a branch for each argument, and no vectors in such a loop.

**Left.** One of these methods that is called through a constant method handle gets no test. That is known only from reading.

**Test.** `faults/claims/floor-quiets-a-nan` and `faults/claims/nans-keep-their-bits`. Both fail without the fix.
