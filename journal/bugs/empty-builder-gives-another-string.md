# An empty builder gave another string than the literal

**Found by** a model tester.

**Showed as.** `name == ""` was false from a method's third call, where a fresh plain JVM finds it true.

**Cause.** `StringBuilder.toString()` gives the literal if it is empty. C2's `OptimizeStringConcat` replaces a chain of appends, and always makes a new string.

**Fix.** A seeder turns that off.

**Cost.** Shared code runs such chains as they are written. The speed was not measured.

**Since then.** [Another fix](../folding-statics.md) has taken its place.

**Test.** `faults/claims/empty-builder-gives-another-string`.
