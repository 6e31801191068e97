# generated-class-passes-for-a-deleted-one (open)

**Found by** a model.

**Shows as.** A service that writes a log beside its class files and makes a Javassist proxy before a node answers stays cold.

Class: P (a cold start)

Takes: an ordinary fault

Promise: J15, an instance that starts before the cache takes entries as they come

Shows: While the cache is down, a service makes a Javassist proxy and writes a log beside its class files. It gets a fingerprint of its own and stays cold, though nothing was deleted. At 5a990681 it was warm. It is also warm if the class is in a package whose folder has not changed.

Cause: The proxy `Main_$$_jvst0_0` has the location of `Main`. `Deletions.outermostOf` makes `Main_` of its name, and takes the absent `Main_.class` for a deleted file.

Not tried: Leaving out classes with `$$` in their names.

**Fix.** None yet.

**Test.** `faults/fingerprint/generated-class-passes-for-a-deleted-one`, which is expected to fail.
