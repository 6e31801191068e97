# An old commit mark was believed over its twin

**Found by** a model tester, at 5a990681.

**Showed as.** With an older `last-commit` and a cut log, a lone node started as whole and called 11 of 20 saved entries absent.

**Cause.** The twin was read only if the first file said nothing.

**Fix.** Both are read, and the higher counts. Neither can be ahead of a whole store, as both are written after the sync.

**Cost.** None.

**Test.** `faults/disk/stale-commit-mark-beats-its-twin`.
