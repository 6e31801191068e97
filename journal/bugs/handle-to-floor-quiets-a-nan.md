# A handle's call of `Math.floor` changed a NaN

**Found by** the model that wrote [the fix for NaNs](nan-bits-differ.md).

**Showed as.** Through a constant handle, `Math.floor` quieted a signalling NaN in the 201st call.

**Cause.** Only an `invokestatic` gets the test of its arguments, but C2 also uses its intrinsic for a handle's target.

**Fix.** A seeder refuses code in which a handle leads to one of those methods.

**Cost.** Such methods start cold.

**Test.** `faults/claims/handle-to-floor-quiets-a-nan`, which we saw fail without the fix.
