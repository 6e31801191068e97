# Paths outside ASCII needed a UTF-8 locale

**Found by** a model.

**Showed as.** In the C locale, `--code`, `--plugin-path` and `--not-code` refused a path with an accented letter, and the service ran as plain `java`. With such a letter in the key's path or the folder of `--aot`, no AOT cache was published, fetched or used, and `await` was not told of a plain seeder.

**Cause.** `java.io` encodes a path as ASCII in that locale.

**Fix.** There the fingerprint takes names for UTF-8, and `FileNames` asks the kernel for what `java.io` cannot reach. The launcher starts a JVM of ours in `C.UTF-8` if its paths need that. The teller that the agent itself starts still has the service's locale.

**Cost.** In the C locale, code with such a name inside a root now counts for the build, as it does in a UTF-8 locale.

**Test.** `faults/launcher/paths-outside-ascii-need-a-utf8-locale`, which failed before the fix. So did `faults/aot/prepare-needs-a-utf8-locale`.
