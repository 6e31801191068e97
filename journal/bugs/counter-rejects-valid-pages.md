# Counter rejects valid pages

**Found by** a model tester.

**Showed as.** `--counter` found no count on a page with blanks between tokens.

**Cause.** The patterns allowed fewer blanks than the format.

**Fix.** They allow blanks between all tokens, and a `NaN` is left out of the sum.

**Cost.** None.

**Test.** `faults/seeding/counter-rejects-valid-pages`
