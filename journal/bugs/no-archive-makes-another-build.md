# A JVM without an archive of classes was another build

**Found by** a model tester, at e0f0cbc, with [the tuning flags](tuning-flags-make-another-build.md).

**Showed as.** An instance with `-Xshare:off` started cold beside a seeder without that flag.

**Cause.** It decoded classes with no base, so its machine code differed.

**What failed.** Flags: `CompressedClassSpaceBaseAddress` exists only in debug builds, and with `SharedBaseAddress`, `HeapBaseMinAddress=0` or `CompressedClassSpaceSize=4g` the base stays 0. Leaving the base out of the fingerprint: code without a base crashed instances that had one.

**Fix.** On JDK 25, `heap.so` has such a JVM take the start of its classes' space as the base. The fingerprint still has the encoding, so where that fails, as on JDK 21, the builds stay apart.

**Cost.** That JVM adds the base when it decodes a class, as one with an archive does. This was not timed. A runtime that has no archive at all is left alone.

**Test.** `faults/fingerprint/no-archive-makes-another-build`, and `EncodingsIT` in both directions.
