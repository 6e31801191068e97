# A rare spelling of `package` hid the tree of sources

**Found by** a model, from a reviewer's lead about a byte order mark. That lead is no bug: JDK 25 refuses such a file.

**Showed as.** With `java src/a/b/M.java`, sources in other packages did not count if a comment before the declaration ended in a bare carriage return, or if that had a Unicode escape.

**Cause.** `SourceRoot` knew neither.

**Fix.** It reads both as the compiler does.

**Cost.** None.

**Test.** `FingerprintTest.sourcesInOtherPackages_behindRareSpellings_count`.
