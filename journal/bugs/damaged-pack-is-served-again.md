# A damaged pack was served again

A model tester wrote this second case, with real instances, for [another bug](damaged-pack-is-served-for-good.md), whose file has the cause and the fix. It failed without that fix.

**Cost.** A node reads up to 8 MiB a second while it sends packs, on one more thread.

**Test.** `faults/disk/damaged-pack-is-served-again`.
