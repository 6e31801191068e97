# An option's text reached the cache

**Found by** a model tester, at e0f0cbc.

**Showed as.** `await` read back `-XX:ArchiveClassesAtExit=tenant-hunter2.jsa` from the note of a seeder that could not seed.

**Cause.** The note was the launcher's or the agent's message for standard error, which quotes options and paths. Apart from that, the digest of a flag's text could be inverted.

**Fix.** A note names a flag without its value, and paths and wrong options go to standard error alone. A flag's text counts only if it lists intrinsics; any other is just `given`. No salt would help, as every instance must compute the same digest with a reader's key.

**Cost.** None.

**Test.** `faults/secrets/flag-text-reaches-the-cache`, and `faults/fingerprint/tuning-flags-make-another-build` for the digest. The service's own argument is now tried beside another obstacle, since it is none by itself any more.
