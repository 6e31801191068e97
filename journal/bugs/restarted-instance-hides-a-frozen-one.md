# A restarted instance hides a frozen one from `revoke --expect`

**Found by** a model, by reading.

**Shows as.** Of two instances one is frozen, and the other restarts. `revoke --expect 2` exits with 0 while the frozen one has the code.

**Cause.** A node lists an instance for 3 s after its last confirmation, so the ended process counted beside its replacement.

**Fix.** The nodes tell how old each confirmation is, and `Headcount` counts only instances that confirmed both before and after one moment. That needs a second confirmation from each, so `--expect` takes about 1 s longer.

**Test.** `faults/client/restarted-instance-hides-a-frozen-one`, and `HeadcountTest`.
