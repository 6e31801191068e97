# Jars that some manifests name did not count

**Found by** a model tester.

**Showed as.** Two builds had one fingerprint if they differed in a jar that a plugin in a folder named in its `Class-Path`, or an executable jar with an agent in its `Boot-Class-Path`.

**Cause.** The walk of a tree followed no manifest, and only agents of the command line were known.

**Fix.** Both are followed. What a tree's jars name was summed at first, which [was not enough](class-path-in-a-tree-is-miscounted.md).

**Cost.** Those jars are read.

**Test.** `faults/fingerprint/jars-that-other-manifests-name`, and `FingerprintTest.jarsThatATreeNames_countInTheirOrder`.
