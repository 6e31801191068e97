# A jar does not count if its name is folded within a letter (open)

**Found by** a model tester.

**Shows as.** Two releases have one fingerprint if the `jar` tool has folded `Class-Path` within a letter of several bytes, and only the jar of that name differs. The second installs the first's entries. Outputs stayed right.

**Cause.** `Jar.manifest` decodes the text before the folds are taken out, so the path does not exist.

**Left to try.** Taking the folds out of a manifest's bytes, before they are decoded. No attempt was coded, for lack of time.

**Test.** `faults/split-letter-hides-a-named-jar`, an expected failure.
