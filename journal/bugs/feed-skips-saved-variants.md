# The feed skipped variants that were saved during a pause

**Found by:** a model tester, at e0f0cbc.

**Showed as:** A follower that was paused for 4 s got 3 or none of 6 variants that were saved meanwhile.

**Cause:** Its poll was answered from a newer pack, which passed for the whole log though it has only the best variants.

**Fix:** An `Edition` knows the record after which it leaves nothing out. A poll gets it only if the follower has reached that record, and otherwise
the log itself.

**Cost:** A follower that moves to a replaced node reads every variant of the build, unless the pack has them all.

**Test:** `faults/cluster/feed-skips-saved-variants`.
