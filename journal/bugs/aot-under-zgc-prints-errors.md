# aot-under-zgc-prints-errors (open)

**Found by** a model.

**Shows as.** Under ZGC, each start with a fitting AOT cache prints two errors about that cache, though it uses it.

Class: P (another broken promise)

Takes: plain use of `--aot` with ZGC

Promise: J2, the standard streams are the JVM's; docs/aot.md names the JVM's complaint only for a cache that is not used.

Shows: each start prints "An error has occurred while processing the AOT cache" and "Cannot use CDS heap data" on standard error. Plain java prints neither. The classes do come from the cache, and the answers are right.

Cause: `add_aot_cache` in service.c adds `-Xlog:aot=error:stderr`, which shows that ZGC takes no archived objects. It was not checked why the JVM looks for them.

**Fix.** None yet.

**Test.** `faults/aot/aot-under-zgc-prints-errors`, which is expected to fail.
