# An AOT cache prints errors into the service's log (open)

**Found by** a model tester.

**Shows as.** With `-Xlog:all=warning:stderr`, a start under ZGC prints errors about its archive. Once the cache lay on the JDK's archive, so did one with `--add-opens` or a module path.

**Cause.** The launcher silences those errors ahead of the service's options, which switch them on again.

**Fixed in part.** A service with such a log and options for modules gets a cache that stands alone, as before. That [interns literals early](aot-without-a-jdks-archive-interns-early.md). The errors stay under ZGC, and if the cache was made without the `-Xlog`.

**Left to try.** An option of ours behind each such option of the service's, which the agent would have to hide.

**Test.** `faults/aot/aot-prints-errors-into-the-services-log`, an expected failure.
