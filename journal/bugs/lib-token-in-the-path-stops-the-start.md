# `$LIB` in the installation's path stopped the start

**Found by** a model tester.

**Showed as.** "Could not find agent library".

**Cause.** `dlopen` replaces that token, and `$ORIGIN` and `$PLATFORM`.

**Fix.** The launcher runs plain `java` from such a path, and says why.

**Cost.** None.

**Test.** `faults/launcher/lib-token-in-the-path-stops-the-start`.
