# `-Duser.dir` moved the class path past the AOT key and the fingerprint

**Found by** a model tester.

**Showed as.** With `user.dir` naming another release than the current folder's, `--aot` ran the old classes. And two such releases had one fingerprint.

**Cause.** Loaders resolve a relative path against `user.dir`. We resolved it against the current folder.

**Fix.** No AOT cache is made or used if the two differ. The fingerprint looks for the class path, the module paths and `loader.path` where the loaders do.

**Cost.** Such a service loses `--aot`, even if its paths are absolute.

**Test.** `faults/aot/aot-ignores-user-dir`, `faults/fingerprint/user-dir-hides-the-class-path`, and `FingerprintTest.relativePath_startsAtUserDir`.
