# A fault in a file that native code has mapped comes late (open)

**Found by** a model. It is what [the fix for mapped files](mapped-fault-comes-after-later-stores.md) has left.

**Shows as.** A service calls `mmap` itself, and reads the truncated file through a buffer. Shared code makes one more store before it throws. By [the same cause](first-mapping-meets-shared-code.md) it could crash.

**Cause.** The hook sees only `FileChannel.map`.

**What failed.** That entry has three ways that need no hook. A library's `mmap` makes no call to the VM. Java gets such memory in the ways in which network libraries get their own, so to count those would keep their code cold.

**Test.** `faults/claims/fault-in-a-native-mapping-comes-late`, which is expected to fail.
