# A limit on the size of files killed the launcher

**Found by** a model tester.

**Showed as.** Under `ulimit -f 0`, a start with `--auto-seed --aot` died of SIGXFSZ.

**Cause.** The launcher wrote its recipe with that signal at its default.

**Fix.** It ignores the signal while it writes, removes the empty file, and starts without a list of classes.

**Cost.** None.

**Test.** `faults/aot/file-size-limit-kills-the-launcher`.
