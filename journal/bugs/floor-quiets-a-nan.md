# `Math.floor` quiets a NaN (open)

**Found by** a model tester.

**Shows as.** In shared code `Math.floor` changes the bits of a signalling NaN. Plain `java` does so too, but only once the method is hot.

**Cause.** C2 uses `roundsd` for `floor` and `ceil`, which sets the quiet bit. Their Java code returns the argument. The other way round, C2 drops `x * 1` and `x / 1`, which set it in the interpreter.

**Left to try.** No fix was attempted. A seeder could drop those intrinsics, at a cost in speed. The dropped products need a test for NaN, as in [the case of two NaNs](nan-bits-differ.md).

**Test.** `faults/claims/floor-quiets-a-nan`, which is expected to fail.
