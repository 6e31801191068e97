# A jar does not count if a relative URL names it

**Found by** a model tester.

**Showed as.** Two releases had one fingerprint if they differed only in a jar that `Class-Path` names as `file:lib/x.jar`, or after a tab. The second installed the first's entries. Outputs stayed right.

**Cause.** `Jar.fileOf` found no path in a relative `file:` URL, and `Jar.files` split at spaces alone.

**Fix.** `Class-Path` is split at tabs and form feeds too, and `Jar.fileOnClassPath` reads each word as `URL` does: `file:` in any case, a relative path, a fragment, and letters that a URI refuses. It makes no `URL`, which would look for the handlers of other schemes.

**Cost.** None.

**What failed.** Nothing.

**Test.** `faults/fingerprint/relative-file-url-hides-a-named-jar`, `FingerprintTest`.
