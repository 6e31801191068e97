# A swapped link hides a folder of classes

**Found by** a model tester.

**Showed as.** An instance loaded from a link's old folder, and ran another build's code.

**Cause.** [Another fix](swapped-link-to-settings-leaves-an-instance-cold.md) excused a new link to a folder without code. But the JDK's loader resolves a link only once.

**Fix.** That fix is undone.

**Cost.** Its case is open again. The case failed before the fix.

**Test.** `faults/fingerprint/swapped-link-hides-a-folder-of-classes`.
