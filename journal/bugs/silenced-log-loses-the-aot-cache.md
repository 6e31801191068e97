# A silenced log loses the AOT cache (open)

**Found by** a model tester.

**Shows as.** With `-Xlog:all=off` and ZGC or `--add-opens`, a start does without its AOT cache, although `prepare` has passed.

**Cause.** `note_log` in `aot_options.c` matches `all` at any level. Since 8dfa9c55 that costs the file. bd6ffca1 passes.

**Fix.** None was tried.

**Test.** `faults/aot/silenced-log-loses-the-aot-cache`, which is expected to fail.
