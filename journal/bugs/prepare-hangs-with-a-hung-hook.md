# `prepare` hung with a hung shutdown hook

**Found by** a model tester.

**Showed as.** `prepare --aot --while` never ended, also after SIGTERM.

**Cause.** It only ever sent SIGTERM, and waited without a limit.

**Fix.** It sends SIGKILL 30 s after its first SIGTERM, to the service and to the command of `--while`. The list of classes is whole by then, so the file is still made.

**Cost.** None.

**Test.** `faults/aot/prepare-hangs-with-a-hung-hook`.
