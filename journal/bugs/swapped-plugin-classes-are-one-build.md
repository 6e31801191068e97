# A plugin's classes that have changed places are one build

**Found by** a model, while it fixed [the same on the class path](swapped-classes-are-one-build.md).

**Shows as.** Two releases have one fingerprint if a class in a folder of `--code` has changed places with its copy in a subfolder. Outputs stayed right. Unpacked web applications, the module path and trees of sources are summed in the same way.

**Cause.** In these folders a class counts without its place, since it is not known where a loader starts.

**Fix.** Each file counts with its relative path. See [the roots](../roots.md).

**Test.** `faults/fingerprint/swapped-plugin-classes-are-one-build`, an expected failure.
