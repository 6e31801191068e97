# An instance hung at a library's first mapping of a file

**Found by** a model tester, in [a fresh fix](fault-in-a-native-mapping-comes-late.md).

**Showed as.** The mapping never returned on a thread that a library's constructor waited for, nor in a forked child. In a handler of `atexit` it held up the exit by 10 s, and in a native agent's callback for a collection it stopped the whole service for as long.

**Cause.** The hook called `dladdr`, which needs the lock that the loader holds during a constructor. In the next two it waited for a VM that was not there, or had stopped, and in the last for its own collection.

**Fix.** It finds its caller with `dl_iterate_phdr`. It does nothing in another process, or once the VM has stopped, since no Java code runs there. The VM's own threads start the discard and do not wait for it, so it runs just after the collection.

**Cost.** One more system call in each mapping of a file.

**Test.** `faults/claims/library-maps-a-file-at-a-bad-moment`. We saw all four fail without the fix.
