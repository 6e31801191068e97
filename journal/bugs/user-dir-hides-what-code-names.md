# With `-Duser.dir`, what a jar of `--code` names did not count

**Found by** a model, on a lead from [the fix for the class path](aot-ignores-user-dir.md).

**Showed as.** With `--code plugins/plugin.jar` and `user.dir` in another folder, two releases of a jar on its `Class-Path` had one fingerprint.

**Cause.** The jar was read below the current folder, and what its manifest names was looked for below `user.dir`.

**Fix.** If the two differ, a relative path of `--code` is made absolute from the current folder.

**Cost.** None. A service that loads code from below `user.dir` needs `--code` for that place, as before.

**Test.** `faults/fingerprint/user-dir-hides-what-code-names`.
