# A fault in a mapped file can lack a frame of `Unsafe` (open)

**Found by** a model tester, in [the fix for mapped files](mapped-fault-comes-after-later-stores.md).

**Shows as.** The `InternalError` from a truncated file comes in time, but lacks its top frames.

**Cause.** There are two. Entries for methods such as `Unsafe.getIntUnaligned` did not claim `NoMappedFile`, though buffers call them. And the instance's own C1 sometimes compiles that method early, probably because the agent's threads call it too.

**Fix.** An entry for a method of `Unsafe` itself now has that claim. The second cause has had no attempt. It still cost one frame in 2 of 10 runs of the case, and in 2 of 28 further starts.

**Cost.** A service that maps a file compiles those small methods for itself too.

**Test.** `faults/claims/mapped-fault-lacks-the-frames-of-unsafe`, which is expected to fail now and then. `first-mapping-meets-shared-code` requires the claim, and we saw it fail without the fix.
