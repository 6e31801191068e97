# `user.dir` hides Spring Boot's home (open)

**Found by** a model, from what [an earlier fix](user-dir-hides-a-patch.md) left.

**Shows as.** With no `loader.home`, `PropertiesLauncher` takes `loader.properties` and its `loader.path` from `user.dir`. Started from another folder, two releases are one build, and the second installs the first's entries. Outputs stayed right.

**Cause.** `Layouts.addLoaderPath` takes the current folder for the default home.

**Left to try.** Make `user.dir` the default. A relative `loader.home` is another matter: Spring Boot 3.5.7 does not start if it exists only below `user.dir`.

**Test.** `faults/fingerprint/user-dir-hides-loader-home`, which is expected to fail.
