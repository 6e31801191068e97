# Paths in options were garbled in the C locale

**Found by** a model tester.

**Showed as.** `--stats` wrote another file than it named, and an existing `--key-file` was called absent.

**Cause.** The JVM encodes a path by the locale, and puts a question mark for a letter that it lacks.

**Fix.** Such a path is refused with a line that names the locale. With `--stats` the instance still shares code. To use such paths, the agent would need its own calls for all files, which was not tried.

**Cost.** None.

**Test.** `faults/launcher/paths-in-options-are-garbled-in-the-c-locale`.
