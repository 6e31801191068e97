# An attached tool withdrew a seeded build

**Found by** a model tester.

**Showed as.** After an operator had attached an empty agent to a seeder, each later instance was cold.

**Cause.** [An attempt at another bug](entries-before-an-outside-class-stay.md) withdrew a build's code for any class from outside its roots.

**Fix.** That attempt is undone. [Provisos](../provisos.md), which took its place, leave tools out.

**Cost.** None.

**Test.** `faults/fingerprint/attached-tool-withdraws-a-seeded-build`.
