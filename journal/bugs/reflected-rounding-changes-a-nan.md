# Reflection's call of `Math.rint` changed a NaN

**Found by** a model tester.

**Showed as.** The NaN of `0.0 / 0.0` had another sign in the 141st call.

**Cause.** Reflection calls [through a handle](handle-to-floor-quiets-a-nan.md).

**Fix.** As for any handle.

**Cost.** That call starts cold.

**Test.** `faults/claims/reflected-rounding-changes-a-nan`, which we saw fail without the fix.
