# With `jlink --compress=1`, the names of resources counted

**Found by** a model tester, on [the fix for shared texts](jlink-shares-texts-between-builds.md).

**Showed as.** Two images with the same classes were two builds if a resource had another name, so the second started cold.

**Cause.** The whole table of names counted, as the classes' texts lie in it.

**Fix.** Each such class is unpacked before it is hashed, by the decompressor that the JDK's loaders use. So no parser of ours can miss a text. It also replaces our own inflating of the image's entries.

**Cost.** Such an image's classes are unpacked at each start, on the agent's thread. That was not timed.

**Test.** `faults/fingerprint/jlink-counts-names-of-resources`, which failed without the fix.
