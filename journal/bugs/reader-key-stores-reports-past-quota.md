# A reader's reports filled a node's disk

**Found by:** a model tester, at e0f0cbc.

**Showed as:** 400 reports about builds without entries left 72 MB in a store whose quota was 10 MB, where `status` and `retire` did not see them.

**Cause:** Tallies were stored for any fingerprint, cohort and variant, and no quota counted them.

**Fix:** Reports about a build without entries are ignored. A cohort keeps no more variants than the build has entries. Only eight cohorts of a build
are stored, and none on a full node. That is at most about 100 bytes for each entry, and goes with the build.

**Cost:** Further cohorts' rankings start anew after a restart. What an earlier release stored for empty builds stays until the folder is emptied.

**Test:** `faults/keys/reader-key-stores-reports-past-quota` and `RankingTest.tallies_moreVariantsThanEntries_keepTheLatest`.
