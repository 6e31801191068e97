# A jar does not count if a relative URL names it (open)

**Found by** a model tester.

**Shows as.** Two releases have one fingerprint if they differ only in a jar that `Class-Path` names as `file:lib/x.jar`, or after a tab. The second installs the first's entries. Outputs stayed right.

**Cause.** `Jar.fileOf` finds no path in a relative `file:` URL, and `Jar.files` splits at spaces alone.

**Left to try.** Reading the attribute as the small runtime's `JarManifest` does. No attempt was coded, for lack of time.

**Test.** `faults/relative-file-url-hides-a-named-jar`, an expected failure.
