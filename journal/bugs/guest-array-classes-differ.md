# A guest could load an array class of 256 dimensions

**Found by** a model tester, during the fixes.

**Showed as.** `Class.forName` found such a class, where `java` throws `ClassNotFoundException`.

**Cause.** Nothing counted the dimensions.

**Fix.** A name with more than 255 is no class.

**Cost.** None.

**What failed.** The tester's own script was lost. Of the names and casts in the new one, only this differed.

**Test.** `faults/small/guest-array-classes-differ`.
