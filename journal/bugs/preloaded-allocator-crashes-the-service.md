# A preloaded allocator aborted each JVM that might seed

**Found by** a model tester.

**Showed as.** With jemalloc or tcmalloc in `LD_PRELOAD`, a start with `--auto-seed` or `--seed` died of SIGABRT once a node had answered.

**Cause.** `Native.function` searched only the JDK's libraries, and so found glibc's `free`. glibc's `strdup` had allocated the block with the preloaded `malloc`.

**Fix.** `Native.function` asks the dynamic linker for the whole process, so the agent calls the same functions as the JVM. That also covers `getaddrinfo`, `getenv` and `environ`. Replacing `strdup` alone would have left those.

**Cost.** One native call for each name. It was not timed.

**Test.** `faults/agent/preloaded-allocator-crashes-the-service`.
