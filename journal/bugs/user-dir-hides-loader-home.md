# `user.dir` hides Spring Boot's home

**Found by** a model, from what [an earlier fix](user-dir-hides-a-patch.md) left.

**Shows as.** With no `loader.home`, `PropertiesLauncher` takes `loader.properties` and its `loader.path` from `user.dir`. Started from another folder, two releases are one build, and the second installs the first's entries. Outputs stayed right.

**Cause.** `Layouts.addLoaderPath` takes the current folder for the default home.

**Fix.** No launcher's settings are read. A seeder gives up until `--code` names the place. See [the roots](../roots.md).

**Test.** `faults/fingerprint/user-dir-hides-loader-home`.
