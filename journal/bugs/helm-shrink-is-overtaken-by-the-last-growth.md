# A Helm shrink was overtaken by the last growth

**Found by** a model tester.

**Showed as.** An upgrade back to three nodes passed, and left three pods and five members.

**Cause.** The growth's Job ran until after the removal, which did not look at the members again after its last pause.

**Fix.** A shrink first deletes any unfinished growth's Job. `members remove` reads the members again at its end, and fails if a name is back.

**Cost.** If the shrink then fails, the growth needs another `helm upgrade`.

**Test.** `faults/cluster/helm-shrink-is-overtaken-by-the-last-growth`, which failed without the fix for its tester.
