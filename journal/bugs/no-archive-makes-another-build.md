# A JVM without an archive of classes is another build (open)

**Found by** a model tester, at e0f0cbc, with [the tuning flags](tuning-flags-make-another-build.md).

**Showed as.** An instance with `-Xshare:off` starts cold beside a seeder without that flag.

**Cause.** It decodes classes with no base, so its machine code differs.

**What failed.** Giving it a base, on Temurin 25.0.3. `CompressedClassSpaceBaseAddress` exists only in debug builds. With `SharedBaseAddress`, `HeapBaseMinAddress=0` or
`CompressedClassSpaceSize=4g` the base stays 0. One fingerprint for both would run wrong code.

**Test.** `faults/no-archive-makes-another-build`, an expected failure.
