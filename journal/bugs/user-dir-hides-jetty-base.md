# `user.dir` hides Jetty's base

**Found by** a model, from what [an earlier fix](user-dir-hides-a-patch.md) left.

**Shows as.** With no `jetty.base`, Jetty's `start.jar` takes `user.dir` for it. Started from another folder, two bases with different web applications are one build.

**Cause.** `Layouts.addJetty` takes the current folder for the default base.

**Fix.** No launcher's settings are read. A seeder gives up until `--code` names the place. See [the roots](../roots.md).

**Test.** `faults/fingerprint/user-dir-hides-jetty-base`.
