# A misread file of arguments stopped the start

**Found by** a model tester, at e0f0cbc.

**Showed as.** A comment, quotes or a service's argument around an `@` file made the launcher start a JVM that died.

**Cause.** Files and variables were split at white space, and scanned apart from the command line.

**Fix.** `conf/words.sh` splits them by the JDK's rules, and all words pass through one scanner in the JVM's order. What cannot be read, such as a pipe, ends in plain `java`.

**Cost.** Options from a pipe mean a cold start.

**Test.** `faults/launcher/misread-argument-file-stops-the-start`, and `faults/launcher/launcher-splits-words-differently`, which compares 2,500 random words with the JDK under three shells.
