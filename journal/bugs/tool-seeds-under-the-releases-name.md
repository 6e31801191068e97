# Our own tools seeded under a release's name

**Found by** a model tester, at e0f0cbc.

**Showed as.** With a seeder's `JDK_JAVA_OPTIONS` exported, `status` seeded itself, and `await` passed for that.

**Cause.** The tools' JVMs inherited the agent and its options.

**Fix.** The launcher starts a command of ours without our library in `LD_PRELOAD`. The agent's own check for such a JVM went with naming the agent by hand. That brought the bug back for a checkout's script, and the case showed it.

**Cost.** None measured.

**Test.** `faults/seeding/tool-seeds-under-the-releases-name`.
