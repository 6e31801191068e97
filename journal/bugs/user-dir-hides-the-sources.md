# `user.dir` hides the sources of `java Main.java`

**Found by** a model, from what [an earlier fix](user-dir-hides-a-patch.md) left.

**Shows as.** `java -Duser.dir=RELEASE --source 25 Main.java` runs the file below `user.dir`. Started from another folder, two releases are one build, and the second installs the first's entries. Outputs stayed right.

**Cause.** `Layouts.addSources` looks for the file only below the current folder.

**Fix.** No launcher's settings are read. A seeder gives up until `--code` names the place. See [the roots](../roots.md).

**Test.** `faults/fingerprint/user-dir-hides-the-sources`.
