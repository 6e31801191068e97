# A JVM without an archive of classes is another build (open)

**Found by** a model tester, at e0f0cbc, with [the tuning flags](tuning-flags-make-another-build.md).

**Showed as.** An instance with `-Xshare:off` starts cold beside a seeder without that flag.

**Cause.** It decodes classes with no base, so its machine code differs.

**What failed.** Giving it a base, on Temurin 25.0.3. `CompressedClassSpaceBaseAddress` exists only in debug builds. With `SharedBaseAddress`, `HeapBaseMinAddress=0` or
`CompressedClassSpaceSize=4g` the base stays 0.

Leaving the base out of the fingerprint. An instance with no archive then ran `EncodingsIT`'s methods rightly on the code of a seeder with one, under G1 and the serial collector, with 0 for the base. The other
way round the instance crashed. A claim could keep that code out. But the archive also fixes the order of the JDK's methods, and nobody has shown that C2 relies on nothing else of it, so the
builds stay apart. A seeder with `-Xshare:off` warms such instances.

A second try ran `javac` on one build for both kinds. The base was the only trait that differed. Three instances without an archive each installed about 2,980 entries of a seeder with one, and reported as many errors in the sources as it did. The other way round, all three died of a segmentation fault.

**Left to try.** That claim, after a review of what else C2 takes from the archive. It is not enough by itself: if `--auto-seed` chose two JVMs without an archive, the build would count as seeded and all others would be cold. The election must tell the two kinds apart too.

**Test.** `faults/fingerprint/no-archive-makes-another-build`, an expected failure.
