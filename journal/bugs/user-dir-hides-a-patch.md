# `user.dir` hides a module's patch (open)

**Found by** a model tester.

**Shows as.** The JDK finds a relative patch for a service's module below `user.dir`. The fingerprint looks below the current folder, so an instance installs the other release's entries. Outputs stayed right.

**Cause.** `Launch.addPath` does not call `inUserFolder`. By reading, nor does `Layouts` for `loader.home`, `jetty.base` and the file of `java Main.java`.

**Left to try.** Looking for a patch below `user.dir`. No fix was attempted.

**Test.** `faults/user-dir-hides-a-patch`, an expected failure.
