# Provisos

They have been deleted, since [a release's name is part of its build](names.md).

**Problem.** A seeder may load an undeclared class at any time, long after it has published. Releases that differ only in that class have one fingerprint.

**What failed.** *Withdrawals* took the build's code from everybody. A service that loads such a class late was then wholly cold, and so was a fleet whose seeder had [a tool attached](bugs/attached-tool-withdraws-a-seeded-build.md). A withdrawal also came last in a pack that was older, after the code had gone in.

**Decision.** The seeder publishes what the fingerprint has missed: where the file lies, and the digest of its code. Each JVM compares its own file. A node drops a pack when a proviso comes, and puts all provisos first in the next, for every cohort.

| Question | Answer | Why |
| --- | --- | --- |
| Which path? | From the nearest of the first roots and the current folder, or else the absolute one | One release may lie in any folder, and two may lie side by side. |
| The file is absent. | It is another release. | `fees-1.jar` becomes `fees-2.jar`. |
| The instance has declared the file. | The proviso holds. | `--plugin-path` says that it may differ, and leaves the fingerprint as it is. |
| A Java agent has been attached. | No more provisos | A tool is no part of a release, and [may load any jar](bugs/tools-library-makes-the-fleet-cold.md). |
| The build has no entries. | No proviso, unless the seeder exits before it knows that | Without the exception, `late-plugin-parts-running-releases` failed once under `checks.stall`. |
| The file was written since the start. | No proviso | No instance has it yet. [That case is open](bugs/entries-before-a-copied-plugin-stay.md). |

**What no design can do.** Until a seeder loads the class, nothing that it has read tells the two releases apart. So the other release runs the entries until then, and for good if the seeder dies before its proviso is saved. If both had seeded before, the proviso's release keeps the entries of both. Holding all entries back until a seeder has finished would not help, as the class can come later still. Each entry's claims are checked in any case.

**Old nodes.** To a node of 5a990681 a proviso is an entry like any other. It may give it after the code, which the instance then drops, and it keeps only up to four in a pack.
