# A jar does not count if its name is folded within a letter

**Found by** a model tester.

**Showed as.** Two releases had one fingerprint if the `jar` tool had folded `Class-Path` within a letter of several bytes, and only the jar of that name differed. The second installed the first's entries. Outputs stayed right.

**Cause.** `Jar.manifest` decoded the text before the folds were taken out, so the path did not exist.

**Fix.** `Jar` keeps a manifest as bytes, and decodes an attribute once its folds are out. As in the JDK, a line may end in a lone CR, the manifest's name may be in any case, and the last of two attributes of one name counts, except for the two that the JDK's native code for agents reads.

**Cost.** None.

**What failed.** Nothing.

**Test.** `faults/fingerprint/split-letter-hides-a-named-jar`, `FingerprintTest`.
