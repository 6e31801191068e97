# A jar that was touched or linked during an outage left the instance cold

**Found by** a model tester, on [the fix for swapped jars](swapped-jar-gives-another-builds-fingerprint.md). At e0f0cbc only `touch` did it.

**Showed as.** After `touch`, `chmod` or `ln` on its jar, an instance that was waiting for a node became a build of its own.

**Cause.** Any new time of change was taken for new content.

**Fix.** `OpenJars` compares the index of such a jar with the one that the JDK read when it opened the jar. That holds for the class path, whose jars are never opened anew. A seeder
stays strict, since it must not publish a jar that the service wrote. [Other files](touched-classes-stay-cold.md) stay open.

**Cost.** The index of a touched jar is read up to three times.

**Test.** `faults/fingerprint/touched-jar-stays-cold`, and `FingerprintTest`.
