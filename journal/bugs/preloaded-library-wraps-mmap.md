# A preloaded library that wraps `mmap` crashed an instance, or hid a mapping

**Found by** a model tester, in [a fresh fix](fault-in-a-native-mapping-comes-late.md).

**Showed as.** Beside a small wrapper whose code shares a page with its symbols, the JVM crashed as it started. Beside one with two functions, as tcmalloc has, shared code went on after a fault in a mapped file.

**Cause.** `heap.so` replaced only the first `mmap` that the loader found, and left its row's page read-only. The JDK calls `mmap64`, and JNA asks the C library itself.

**Fix.** It replaces `mmap`, `mmap64` and `syscall` both in the C library and in a wrapper. It asks the loader for each row instead of searching memory, and gives the page back the access that its segment names.

**Cost.** Up to three pages of each such library's symbols are copied. A first version left them writable and executable, which `faults/claims/symbols-of-the-c-library-stay-writable` now shows.

**Test.** `faults/claims/preloaded-library-wraps-mmap`, which we saw fail without the fix.
