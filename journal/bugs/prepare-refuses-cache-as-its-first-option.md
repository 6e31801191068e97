# `prepare` refused `--cache` as its first option

**Found by** a model tester.

**Showed as.** `prepare --cache ... --aot ... --fetch` exited with 2.

**Cause.** Only the first option chose between this `prepare` and the small runtime's.

**Fix.** Any option before `--` does.

**Cost.** None.

**Test.** `faults/aot/prepare-refuses-cache-as-its-first-option`, which failed before the fix.
