# A swapped folder of libraries gave another build's fingerprint

**Found by** a model tester.

**Showed as.** A rollback renamed `lib` while the cache was away, and a running instance took the other release's code.

**Cause.** For a jar that a manifest names, only its own folder and the links on its way were checked.

**Fix.** Each folder on the way is, as for a jar that the command names.

**Cost.** An instance whose folder was moved before a node answered stays cold.

**Test.** `faults/fingerprint/swapped-folder-of-libraries-gives-another-builds-fingerprint`.
