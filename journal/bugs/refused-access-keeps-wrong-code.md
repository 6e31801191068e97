# Every `java.*` package counted as exported

**Found by** a model tester, in the fix for [a refused access](probe-overflows-a-recursion.md).

**Showed as.** An instance without its seeder's `--add-exports` used a class of `java.awt.peer` in shared code, where plain `java` throws. Since that fix it did so even after the VM had refused the class.

**Cause.** `Resolution.needsExport` made no claim for a `java.*` class that the class path uses.

**Fix.** Only those of `java.base`, which exports them all, go without one.

**Cost.** One more claim for each pair of a class and its user, as with `java.sql`.

**Test.** `faults/claims/refused-access-keeps-wrong-code`.
