# A damaged pack was served again

A model tester wrote this second case, with real instances, for [another bug](damaged-pack-is-served-for-good.md), whose file has the cause, the fix and its cost. It failed without that fix.

**Test.** `faults/disk/damaged-pack-is-served-again`.
