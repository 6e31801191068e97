# `user.dir` hides Jetty's base (open)

**Found by** a model, from what [an earlier fix](user-dir-hides-a-patch.md) left.

**Shows as.** With no `jetty.base`, Jetty's `start.jar` takes `user.dir` for it. Started from another folder, two bases with different web applications are one build.

**Cause.** `Layouts.addJetty` takes the current folder for the default base.

**Left to try.** Make `user.dir` the default, and see where Jetty looks for a relative `jetty.base` or `jetty.home`.

**Test.** `faults/fingerprint/user-dir-hides-jetty-base`, which is expected to fail.
