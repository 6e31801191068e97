# The doctor said yes for a module's missing class

**Found by** a model tester.

**Showed as.** `doctor` exited with 0 for `-m shop/shop.Mian`.

**Cause.** It skipped its test of the main class for every module.

**Fix.** It loads that class too, or the one that the module names. It still does not look for a `main` method.

**Cost.** None.

**Test.** `faults/launcher/doctor-says-yes-for-a-modules-missing-class`.
