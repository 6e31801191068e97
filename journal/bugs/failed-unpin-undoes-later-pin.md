# An unpin that failed undid a later pin

**Found by** a model tester, at e0f0cbc.

**Showed as.** An `unpin` of a build that was not pinned reached one node, and failed. A later `pin` succeeded, and was gone when the partition healed.

**Cause.** The unpin raised the number by two, the pin by one, and the highest counts.

**Fix.** An unpin ends only a pin that it has seen, and saves that pin on a majority first. So every later pin has a higher number. A pin that failed may still outbid a later unpin, which keeps the build and shows in `status`.

**Cost.** An unpin saves two notes.

**What failed.** Reserving a number for both commands, on paper: a pin that fails would then unpin another's for a moment.

**Test.** `faults/cluster/failed-unpin-undoes-later-pin` and `BuildNotesTest`.
