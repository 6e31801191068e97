# Our own tools seeded under a release's name

**Found by** a model tester, at e0f0cbc.

**Showed as.** With a seeder's `JDK_JAVA_OPTIONS` exported, `status` seeded itself, and `await` passed for that.

**Cause.** The tools' JVMs inherited the agent and its options.

**Fix.** The agent stays out of a JVM that the launcher has started for a command of ours.

**Cost.** None measured.

**Test.** `faults/seeding/tool-seeds-under-the-releases-name`.
