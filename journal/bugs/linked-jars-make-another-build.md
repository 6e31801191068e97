# A folder of links was another build than one of copies

**Found by** a model tester, on [the fix for manifests](jars-that-other-manifests-name.md).

**Showed as.** The same jars had two fingerprints if one named another in its `Class-Path`.

**Cause.** The named jar counted twice among copies. Beside a link's target it was not found, and counted once.

**Fix.** A jar that a tree has counted is passed over when a manifest names it.

**Cost.** A few bytes for each jar, during the walk.

**Test.** `faults/fingerprint/linked-jars-make-another-build`.
