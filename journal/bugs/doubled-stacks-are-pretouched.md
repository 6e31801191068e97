# Doubled stacks took twice the memory under `-XX:+AlwaysPreTouchStacks`

**Found by** a model tester.

**Showed as.** 300 idle threads took 576 MB, against 278 MB under plain `java`.

**Cause.** The launcher doubled stacks whatever that flag said.

**Fix.** With the flag, stacks keep their size. Huge pages for stacks and `mlockall` were not tried.

**Cost.** Such an instance compiles methods with large frames itself.

**Test.** `faults/stack/doubled-stacks-are-pretouched`.
