# Other forms of Spring Boot's `loader.path` did not count

**Found by** a model tester.

**Showed as.** With `lib/*`, with `file:lib`, or with the setting in the jar's own `loader.properties`, two builds that differed in `lib` had one fingerprint. Claims kept the answers right.

**Cause.** Each entry was taken for a file's name, and the settings were sought only in `loader.home`.

**Fix.** `Layouts` reads wildcards and URLs, and seeks the settings on the class path and under `loader.config.name` and `loader.config.location` too. A placeholder may name a variable, or have a default.

**Cost.** Such a jar's index is read up to twice more.

**Test.** `faults/fingerprint/loader-path-in-other-forms`, and `FingerprintTest.loaderPath_inRarerForms_counts`.
