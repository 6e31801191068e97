# `retire --keep-last` dropped a build that was used while it ran

**Found by** a model reviewer.

**Showed as.** An instance used the oldest build while the tool worked through the others, and the build was dropped although it was now the last used.

**Cause.** The tool held the members' last use only against `--unused-for`.

**Fix.** With `--keep-last` of 1 or more, any use since the choice spares a build.

**Cost.** More than N builds stay if more are in use during the run.

**No bug:** that a reader can change which builds go. Most instances hold a reader's key, so their boots are the uses that `--keep-last` is to go by, and the fix above depends on it.
A node cannot tell them from another holder of that key. A reader drops nothing itself; a pin, or `--unused-for` for a build that runs, is safe from it.
The promise is that `--keep-last` goes by the last use, and a reader's boot is one. [`inspect`](inspect-counts-as-use.md) is not, and no longer counts.

**Test.** `faults/cluster/keep-last-drops-build-in-use`.
