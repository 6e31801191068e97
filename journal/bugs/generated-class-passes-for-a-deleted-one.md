# A generated class passed for a deleted one

**Found by** a model reviewer, on the fix for deleted files.

**Showed as.** While the cache was down, a service made a Javassist proxy and wrote a log beside its class files. It stayed cold for good.

**Cause.** The proxy has the location of the class that it extends, and no file there. `Deletions` took that file for deleted.

**Fix.** The JDK's loaders keep a lock for each name that they were asked for. A class without one was handed to them as bytes, whatever its name. Some generators ask for the name first, so a name with Javassist's `_$$` counts as generated too.

**Cost.** The deletion of a class with `_$$` in its name goes unseen, unless another loaded class has gone too.

**Test.** `faults/fingerprint/generated-class-passes-for-a-deleted-one`, which failed without the fix, and `DeletionsTest`.
