# A library that maps a file in its constructor hangs an instance (open)

**Found by** a model tester, who read 670cdf6f. The case passes at 74232d59.

**Shows as.** One thread of a warm instance loads a library whose constructor maps a file. Meanwhile another makes its first call of a native method of the JDK's, here for a disk's size. The JVM then hangs for good, on JDK 25 and 21. It runs on if the constructor maps nothing. The case's constructor takes 2 s, so that the two threads always meet.

**Breaks** the promises that outputs are those of plain `java`, and that a start is never blocked.

**Cause.** A constructor runs under the C library's lock for loading. `MappingWatch` hears its `mmap` and discards the code on that thread, which needs a handshake with all others. But the JVM looks up its own native methods by `dlsym` without leaving the VM, so the other thread waits for that lock and cannot answer. `gdb` showed those stacks.

By the code, a constructor's `dlopen` or executable memory does the same, and so does the `dladdr` with which `NativeBindings` hears each binding.

**Test.** `faults/claims/library-that-maps-in-its-constructor-hangs`, an expected failure.
