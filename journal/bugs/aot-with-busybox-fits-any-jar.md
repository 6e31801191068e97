# With BusyBox's tools an AOT cache fitted any jar

**Found by** a model tester, at e0f0cbc.

**Showed as.** Stale classes, with no message.

**Cause.** BusyBox's `realpath` takes `--` for a file, and the sum was then that of its error.

**Fix.** A tool that fails makes the key unfit, and the paths need no `--`.

**Cost.** None measured.

**Test.** `faults/aot/aot-with-busybox-fits-any-jar`.
