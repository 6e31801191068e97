# An AOT cache's training run passed the brake, and kept a seeder from profiling

**Showed as.** With an AOT cache, an instance compiled much of what it was about to install.

**Cause.** The JVM compiles what that run had, whatever its thresholds are.

**Fix and cost.** [A hook hides the run](../across-archives.md#the-training-run). A seeder then profiles for itself, and takes longer.

**Test.** `faults/seeding/seeder-follows-the-training-run` shows the hook in a seeder. No test shows that the brake turns it on.
