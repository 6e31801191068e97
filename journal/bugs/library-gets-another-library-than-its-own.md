# A library gets another library than its own

**Found by** a model tester, who read 670cdf6f. The case passes at 74232d59.

**Shows as.** A native library calls `dlopen("libcodec.so")`, and its rpath leads to the copy that it ships. The system has a link of that name to `libcodec.so.1`, which the service has loaded too. Plain `java` then runs the shipped copy. Under the launcher it runs the system's, on JDK 25 and 21, with no shared code. If the system's is not loaded, both agree.

**Breaks** the promise that outputs are those of plain `java`.

**Cause.** `MappingWatch` first asks with `RTLD_NOLOAD` whether that library is loaded. That search starts from `heap.so`, so it ignores the caller's rpath and finds the link. glibc then seems to keep the name for the loaded file, since the real call gives that one.

**Fix.** Only a whole path is probed, which means the same from anywhere. Any other name but the C library's ends the claim.

**Cost.** A library that opens a loaded one by its bare name loses the code for buffers.

**Test.** `faults/agent/library-gets-another-library-than-its-own`, which failed before.
