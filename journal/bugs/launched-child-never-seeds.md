# A child that the launcher started never seeded

**Found by** a model tester.

**Showed as.** A service with `--auto-seed`, started by a JVM with that option, never bid.

**Cause.** Options equal to an ancestor's counted as inherited.

**Fix.** A JVM that the launcher has started keeps `--auto-seed`, since the launcher passes no option on. `--seed`, `--name`, `--stats` and `--metrics` are still dropped there, as two JVMs must not share them.

**Cost.** None.

**Test.** `faults/launcher/launched-child-never-seeds`.
