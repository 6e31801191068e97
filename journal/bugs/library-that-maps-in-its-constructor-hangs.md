# A library that mapped a file in its constructor hung an instance

**Found by** a model tester, who read 670cdf6f. The case passed at 74232d59.

**Shows as.** One thread of a warm instance loads a library whose constructor maps a file. Meanwhile another makes its first call of a native method of the JDK's, here for a disk's size. The JVM then hangs for good, on JDK 25 and 21. It runs on if the constructor maps nothing. The case's constructor takes 2 s, so that the two threads always meet.

**Breaks** the promises that outputs are those of plain `java`, and that a start is never blocked.

**Cause.** A constructor runs under the C library's lock for loading. `MappingWatch` hears its `mmap` and discards the code on that thread, which needs a handshake with all others. But the JVM looks up its own native methods by `dlsym` without leaving the VM, so the other thread waits for that lock and cannot answer. `gdb` showed those stacks.

By the code, a constructor's `dlopen` or executable memory does the same, and so does the `dladdr` with which `NativeBindings` hears each binding.

**Fix.** On the thread for which the JVM loads a library, a mapping only ends the claim. The discard follows when the load is over, before Java or `JNI_OnLoad` runs. Any other thread first has a helper try the loader's two locks. If they are not free within a second, another thread discards, and the mapping waits 10 s for that at most.

**Left.** A mapping under one of those locks that is not a constructor's own, as on a thread that the constructor waits for, can stall the JVM for those 10 s if another thread binds a native method just then.

**Cost.** One short thread at a library's first mapping.

**Test.** `faults/claims/library-that-maps-in-its-constructor-hangs`, which failed before. It now also maps on a constructor's thread, and within `dl_iterate_phdr`.
