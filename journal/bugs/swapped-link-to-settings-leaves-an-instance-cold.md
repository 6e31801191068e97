# A new link to a folder of settings left an instance cold

**Found by** a model tester, on the fix for swapped links to libraries.

**Showed as.** A manifest named a folder of settings, laid out as a ConfigMap is. After an update during an outage, the instance stayed cold for good.

**Cause.** Any new link on the way to a manifest's entry counted as changed code, before it was known whether the entry held any.

**Fix.** A link to a folder without classes counts only if a loaded class came by that path.

**Cost.** Such a start lists the loaded classes once.

**Test.** `faults/fingerprint/swapped-link-to-settings-leaves-an-instance-cold`, which failed without the fix, and `DeletionsTest`.
