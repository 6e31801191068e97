# A finished seeder's exit left a purged build unseeded

**Found by** a model tester.

**Showed as.** After a purge and the exit of the old seeder, no new instance was chosen.

**Cause.** At its exit a seeder said again that it was done, which ended the new round.

**Fix.** It says a last word at its exit only if no node has heard that yet.

**Cost.** None.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
