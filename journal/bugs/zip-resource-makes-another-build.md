# A `.zip` resource made an equal rebuild another build

**Found by** a model reviewer, on [the fix for other archives](code-in-other-archives-is-not-counted.md).

**Showed as.** Two jars with the same classes had two fingerprints if each held a `.zip` of documents with its own times. At e0f0cbc they had one.

**Cause.** Every nested archive counted with its checksum.

**Fix.** `NestedZip` reads the index of a nested `.zip`, and one with no class and no archive in it does not count. In doubt it counts: over 64 MB, or with an index of over 128 kB.

**Cost.** A compressed one is inflated, on the agent's thread and in under 1 MB of memory; not timed. Builds that have one get a new fingerprint.

**Test.** `faults/fingerprint/zip-resource-makes-another-build`.
