# What a plugin's `Class-Path` names was miscounted

**Found by** a model.

**Showed as.** Two builds had one fingerprint if a plugin named two jars with one class in another order. So had two whose plugin was a link, and named `../pricing.jar`.

**Cause.** What a tree's jars name [was summed](jars-that-other-manifests-name.md). And names were resolved from a jar's real place, as the JVM does for its class path. A `URLClassLoader` resolves them from the link.

**Fix.** A tree's manifests are followed in the order of their jars' paths, and each in its own order. Both places count, except for the class path's own entries.

**Cost.** A jar beside a link counts even if no loader takes it.

**Test.** `faults/fingerprint/class-path-in-a-tree-is-miscounted`. `FingerprintTest.jarsThatATreeNames_countInTheirOrder` replaces a test that asked for the sum.
