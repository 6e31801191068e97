# `save` passes for a seeder that is cut off

**Found by** a model tester.

**Showed as.** After `startOverIfRetired`, `save` returned no problem though the build was retired.

**Cause.** The audit was skipped while the cache was away, to spare a stock JVM's exit a wait. Every embedder that watched for retires got that exception.

**Fix.** Only the agent has it, and asks for it by name. Its `save` decides no exit status, and `await` goes by a note that has its own audit.

**Cost.** An embedder's `save` waits out an outage, or fails. The case failed before the fix.

**Test.** `faults/client/save-passes-for-a-cut-off-seeder`.
