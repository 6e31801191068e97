# A new link to a folder of settings leaves an instance cold (open)

**Found by** a model tester, on the fix for swapped links to libraries.

**Showed as.** A manifest named a folder of settings, laid out as a ConfigMap is. After an update during an outage, the instance stayed cold for good.

**Cause.** Any new link on the way to a manifest's entry counted as changed code, before it was known whether the entry held any.

**What failed.** Counting a link to a folder without classes only if a loaded class came by that path. The old folder may have had classes, so [two builds became one](swapped-link-hides-a-folder-of-classes.md). Asking the JDK's loader where the link had led was not built. A service may have other loaders on the same path, and each resolves the link at its own time.

**Test.** `faults/fingerprint/swapped-link-to-settings-leaves-an-instance-cold`, which is expected to fail.
