# Entries from before a copied plugin reach another release

**Found by** the model that wrote [provisos](../provisos.md).

**Shows as.** A service copies an undeclared plugin to a new folder and loads it from there. Its seeder gives up, and a release with another plugin installs what it had published before. The outputs are right.

**Cause.** The copy is all that the seeder sees. No instance has it at its start, so a proviso on it would hold nowhere.

**What failed.** Withdrawing the build's code from everybody. A JSP or a rule that is compiled late looks just the same, and its whole fleet went cold.

**Fix.** [`--name` is part of the build](../names.md), and provisos are gone.

**Cost.** Releases need names, which the chart gives. With none, the two are still one build, and only the claims keep their code apart.

**Test.** `faults/fingerprint/entries-before-a-copied-plugin-stay`, which now names its releases.
