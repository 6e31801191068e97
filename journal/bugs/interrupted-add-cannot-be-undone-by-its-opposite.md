# An interrupted add could not be undone

**Found by** a model tester, at 5a990681.

**Showed as.** `members remove D E` refused, as E had not been added yet.

**Cause.** Any name outside the roster was taken for misspelt.

**Fix.** A node that answers under that name is passed over. For a silent one, the refusal names `--if-member`. See [a change is tried first](../a-change-is-tried-first.md).

**Cost.** None measured.

**Test.** `faults/cluster/interrupted-add-cannot-be-undone-by-its-opposite`.
