# Paths in options were garbled in the C locale

**Found by** a model tester.

**Showed as.** `--stats` wrote another file than it named, and an existing `--key-file` was called absent.

**Cause.** The JVM encodes a path by the locale, and puts a question mark for a letter that it lacks.

**Fix.** The agent opens such a key file or file of statistics by its bytes, and gives `java.io` the descriptor's path in `/proc`. Roots and the helpers' JVMs refuse such a path with a line that names the locale, which `faults/launcher/paths-outside-ascii-need-a-utf8-locale` keeps open.

**Cost.** One descriptor for such a key file.

**Test.** `faults/launcher/paths-in-options-are-garbled-in-the-c-locale`.
