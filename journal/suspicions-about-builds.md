# Suspected faults of builds and seeding

Model testers listed these for 5a990681, mostly by reading. A model gave the verdicts. A name with a slash is a case in `faults/`. [Those about commands](suspicions-about-commands.md) have their own list.

## Run for this list

| Suspicion | Verdict |
| --- | --- |
| ECJ and `GroovyShell.evaluate` stop a seeder | Fixed: `fingerprint/embedded-compilers-stop-a-seeder`. |
| A deleted jar passes by the name of a root's archive | Fixed: `fingerprint/deleted-namesake-passes-await`. |
| A chosen seeder with a full code cache keeps its place | Fixed: `seeding/full-code-cache-counts-as-seeding`. |
| A failed start ends the round | It showed in one run: after a chosen seeder's `main` had thrown, the next start was not chosen. docs/deploys.md counts any exit by itself as finished. The build then lacks code until instances report that. Not changed. |
| Chosen seeders that give up spread | It showed in one run: with an undeclared plugin, all four instances were chosen within a minute, and none ended warm. The election's pauses slow that from the fifth on. It costs only speed, and is not fixed. |

## Already an enforced case

| Suspicion | Case |
| --- | --- |
| Two values of `jdk.util.jar.version` are one build | `fingerprint/jar-version-is-one-build` |
| A deleted file changes the build unseen | `fingerprint/deleted-file-changes-the-build-unseen` |
| A slow clock hides a failed seeder | `seeding/slow-clock-hides-a-failed-seeder` |

## Judged by reading only

| Suspicion | Verdict |
| --- | --- |
| Code below 64 folders is not counted | True, but a seeder that loads such a class gives up, as for any file outside the roots. |
| A seeder that crashes is replaced for ever | No longer: docs/deploys.md has the limit of ten. |
| The wait for the AOT child has no deadline | No longer: `AotTraining` gives up after five minutes. |
| An idle seeder's own CPU time passes for traffic | True: `Progress` counts the whole process. It ends a round early, and never makes `await` pass. |
| A starter that forks is missed if its own code is hot | True. It cannot be told from a service that runs a JVM as a helper. |
