# Vouch skips a running seeder

**Found by** a model tester.

**Showed as.** Of two seeders with one name, only the later one heard `vouch`.

**Cause.** The word was saved only in that one's build.

**Fix.** It is saved for the last open run of each build.

**Cost.** None.

**Test.** `faults/seeding/vouch-skips-a-running-seeder`
