# A colon in the AOT folder stopped the start

**Found by** a model tester.

**Showed as.** With `--aot shop:1.4.2` the JVM exited with 1 once the folder had a file.

**Cause.** The JVM takes a colon in `-XX:AOTCache` for a list.

**Fix.** A start does without such a folder and says why, and `prepare` refuses it.

**Cost.** None.

**Test.** `faults/aot/colon-in-the-aot-folder-stops-the-start`.
