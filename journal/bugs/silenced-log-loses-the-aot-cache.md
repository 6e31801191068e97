# A silenced log lost the AOT cache

**Found by** a model tester, in [the fix for errors in the log](aot-prints-errors-into-the-services-log.md).

**Showed as.** With `-Xlog:all=off` and ZGC or `--add-opens`, a service started without its AOT cache.

**Cause.** The launcher took `all` at any level for a log that would show the JVM's errors.

**Fix.** It leaves out `all=off`.

**Cost.** None.

**Test.** `faults/aot/silenced-log-loses-the-aot-cache`, which the tester saw fail without the fix.
