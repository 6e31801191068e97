# `user.dir` hid a module's patch

**Found by** a model tester.

**Showed as.** The JDK finds a relative patch for a service's module below `user.dir`. The fingerprint looks below the current folder, so an instance installs the other release's entries. Outputs stayed right.

**Cause.** The fingerprint looked only below the current folder.

**Fix.** A relative patch counts below both folders, since the VM itself reads those of the boot loader's modules.

**Cost.** If both folders have that path, both count. [Spring Boot's home](user-dir-hides-loader-home.md), [Jetty's base](user-dir-hides-jetty-base.md) and [the file of `java Main.java`](user-dir-hides-the-sources.md) still start at the current folder.

**Test.** `faults/fingerprint/user-dir-hides-a-patch`.
