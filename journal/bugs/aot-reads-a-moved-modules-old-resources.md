# A moved module read its old folder's resources

**Found by** a model tester.

**Showed as.** A copy of a prepared folder, started with `-p mods` and `--aot`, read the next release's resource from the old folder.

**Cause.** The file holds each module's absolute address, and the key held only the relative path.

**Fix.** With a relative module path, the current folder is part of the key and of the name in the cluster.

**Cost.** The copy starts without the file.

**Test.** `faults/aot/aot-reads-a-moved-modules-old-resources`.
