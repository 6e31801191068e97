# On musl, a service would have seen another heap

**Found by** a model, which imitated it on glibc: `maxMemory()` was 8 MB too large, with no word.

**Cause.** The agent finds `heap.so` by its soname, and musl's `dlopen` does not look at those. So the room was added, and nothing hid it.

**Fix.** The launcher reads which loader the JDK's `java` names, and runs one for musl as plain `java`. The file `release` cannot tell, since `jlink` drops its line `LIBC`.

**What was not built.** Finding the library by its path is a small change. But neither Debian nor conda-forge has a JDK for musl, so no other hook on the C library could have been tried.

**Cost.** Alpine's images stay cold. Each start reads one more file of about 16 KB. A JDK for glibc that runs on musl through `gcompat` is not noticed.

**Test.** `faults/launcher/jdk-for-musl-sees-another-heap`. Its JDK is an ordinary one, whose `java` is a small program for musl.
