# A deleted jar passed by the name of a root's archive

**Found by** the model that wrote [the fix for deleted jars](deleted-outside-jar-passes-await.md), as a lead.

**Showed as.** A service opened an undeclared `fees.jar`, deleted it and loaded a class from it. A root had another `fees.jar`, and `await` passed.

**Cause.** Only the jar's name was left by the time that the seeder looked.

**Fix.** The note of each definition has a 64-bit sum of the class's bytes. The root's archive of that name must have a class with that sum.

**Cost.** In a JVM that may seed, the thread that defines a class sums its bytes. That was not timed. SHA-256 is not at hand in that hook, so a collision that is made on purpose passes. A loader that rewrites the classes of a jar which it deletes at once now needs `--not-code` for that folder.

**Test.** `faults/fingerprint/deleted-namesake-passes-await`, which failed without the fix, and `StraysTest`.
