# The heap took the low addresses

**Found by** a model tester, at e0f0cbc.

**Showed as.** `mmap` with `MAP_32BIT` failed with a heap of 2 GB or more.

**Cause.** The launcher gave `-XX:HeapBaseMinAddress=256m`, so that heaps of up to 3,840 MB shared one encoding.

**Fix.** It gives no such option.

**Cost.** Heaps on both sides of 2 GB are two builds again, and those above it have plain `java`'s encoding.

**Test.** `faults/launcher/heap-takes-the-low-addresses`. It compares the heap's end, its encoding and what it takes below 2 GB with plain `java`'s, since the mapping itself sometimes failed under plain `java` too.
