# A starter behind a shell passed `await`

**Found by** a model tester.

**Showed as.** The seeder only ran `java ... | tee`, and `await` passed.

**Cause.** The seeder looked only at its direct children.

**Fix.** It looks at all its descendants.

**Cost.** None.

**Test.** `faults/seeding/starter-behind-a-shell-passes-await`, which failed without the fix for its tester.
