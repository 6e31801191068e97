# A `.zip` resource with a comment made an equal rebuild another build

**Found by** a model tester, on [the fix for such resources](zip-resource-makes-another-build.md).

**Showed as.** An archive of documents, with a comment as `git archive` writes one, counted with its times.

**Cause.** Its index was sought only at its very end.

**Fix.** `NestedZip` searches backwards.

**Cost.** None.

**Test.** `faults/fingerprint/zip-with-a-comment-makes-another-build`.
