# Revoke misses a twin with many names

**Found by** a model.

**Shows as.** revoke NAME exits with 0 and leaves one of the two builds of that name in use, once that build has had 16 later names.

**Cause.** The nodes list a build's 16 latest names.

**Fix.** [A name is part of its build](../names.md), so both runtimes give a build one. For earlier releases and embedding programs, `revoke NAME` revokes what it finds, and then fails if another build with the same code has a full list.

**Cost.** That build may never have had the name. The operator then gives fingerprints.

**Test.** `faults/cluster/revoke-misses-a-twin-with-many-names`.
