# A plugin's classes that have changed places are one build (open)

**Found by** a model, while it fixed [the same on the class path](swapped-classes-are-one-build.md).

**Shows as.** Two releases have one fingerprint if a class in a folder of `--code` has changed places with its copy in a subfolder. Outputs stayed right. Unpacked web applications, the module path and trees of sources are summed in the same way.

**Cause.** In these folders a class counts without its place, since it is not known where a loader starts.

**Left to try.** Counting the classes of one name in the order of their places. The whole path must not count, since renaming a folder would then make another build. No attempt was coded.

**Test.** `faults/fingerprint/swapped-plugin-classes-are-one-build`, an expected failure.
