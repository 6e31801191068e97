# An instance's list of classes grows for ever

**Found by** a model.

**Shows as.** With `--auto-seed --aot` and no fitting cache, 40,000 classes that the service made and dropped left 2.7 MB in the folder.

**Cause.** The JVM lists its classes only if it is told so at its start, when nobody knows whether it will be chosen to seed. It then writes until it exits.

**At first.** None was tried. The agent could point the list's descriptor at `/dev/null` beyond some size. It would have to watch that size also where it has no cache or runs as plain `java`.

**Test.** `faults/aot/list-of-classes-grows-for-ever`, which is expected to fail.

**Fix.** `--aot` was [deleted](../one-way-in.md), and this case with it.
