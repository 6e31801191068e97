# The starter of a batch job passed `await`

**Found by** a model tester.

**Showed as.** A seeder with `--batch` had another JVM do the job, and waited for it. `await` passed, though none of the job's code was shared.

**Cause.** The seeder looked for other JVMs only at its final note, when the job's had ended.

**Fix.** While it waits for its evidence and has a child, it looks up to four times a second, and adds up the time of the JVMs that it sees. A final note at its exit goes by that sum. With `--batch`, other process groups count too, as `timeout` makes one.

**Not chosen.** The kernel's sum for ended children (`cutime`) does not say what they were, so a job that runs a compressor would fail.

**Cost.** Up to a twentieth of a core in a seeder that has children. A JVM's time after the last look is not counted, nor is one with another name than `java`, such as `javac`. A model tester showed that a job whose ten short `java` tools add up to more than its own time now fails `await`, though its own code is saved. It does so too if the child is a seeder itself.

**Test.** `faults/seeding/starter-of-a-batch-job-passes-await`, which failed before the fix. Its control now runs a busy tool that is no JVM.
