# Seeders that gave up count as seeding

**Found by** a model tester.

**Showed as.** `status` counted two seeders that had given up.

**Cause.** `Monitor` never heard of it.

**Fix.** The one call that tells `await` and the election tells `Monitor` too. Such an instance counts as cold.

**Cost.** None.

**Test.** `faults/seeding/seeders-that-gave-up-count-as-seeding`
