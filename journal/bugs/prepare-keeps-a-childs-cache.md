# `prepare --aot` kept a child's cache

**Found by** a model.

**Showed as.** A service started a child JVM with its own options. The JVM said `Child process failed`, `prepare` succeeded, and the cache lacked the service's classes.

**Cause.** Both JVMs wrote to the same two files. The service's JVM exits with 0 even if it fails to assemble its cache, and `prepare` asked only whether a cache was there.

**Fix.** Each JVM writes under its process id, in a folder of drafts. `prepare` takes the service's, and only if the JVM has removed its record of the run, which it does after a success.

**Cost.** `prepare --aot` fails behind a script that runs `java` without `exec`.

**Test.** `faults/aot/prepare-keeps-a-childs-cache`.
