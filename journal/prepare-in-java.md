# `prepare --aot` in Java

**Problem.** The brief asks for Java, and C is only for what must happen before `execve`. Yet C judged a training run, chose the classes, named the cache, installed it and wrote its key.

**Decision.** `hotspot/aot/Prepare` does those. The launcher becomes that program, and tells it what it has found in one order on standard input. Three kinds of work stay before that `execve`:

- Reading the service's options, and checking a folder's key. A start needs both. Where Java needs such a step later, as for the sums of the jars after a run, it calls the launcher, so nothing is written twice.
- Finding whether a JVM is needed and has room. Of the instances that share a folder, only the one with the lock starts a JVM. A chosen seeder that is short of memory starts none, since that JVM could have its container killed.
- Forking the service and its traffic. Each then waits on a pipe until `Training` lets it begin.

**Why Java does not start the service.** `ProcessBuilder` closes inherited descriptors, and encodes arguments in the locale's charset, which is ASCII in most image builds. Our JVM must also lack `JAVA_TOOL_OPTIONS`, which the service must have. The price is that `Training` gets its children's statuses from `ProcessHandleImpl` by reflection. Only JDK 25 gets that far.

**Cost.** A JVM of ours now waits beside the one that makes the file, so a chosen seeder asks for 60 MB more. A fetch starts one JVM fewer. SIGQUIT now prints a dump of threads, as in any JVM, and no longer ends the command. A folder whose path is not ASCII needs a locale that has its letters: the launcher gives our JVM `C.UTF-8` if the path is UTF-8 and the locale is not. Any other such path is refused by name.

**Tests.** The 48 enforced cases of `faults/aot` passed unchanged. `prepare-changes-the-services-surroundings` is new, and passes for the C version too.
