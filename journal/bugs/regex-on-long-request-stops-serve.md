# One long request stopped the server

**Found by** a model tester, at e0f0cbc.

**Showed as.** `String.matches` on 1 MiB ended `serve` with a `StackOverflowError`. A simpler pattern took 470 MB of stack.

**Cause.** The host's errors were not translated for the guest, whose thread has 512 MiB of stack.

**Fix.** Any error of a bridged member becomes the guest's own. A pattern over a long text runs on a thread with 16 MiB.

**Cost.** A thread for each such call. Not measured.

**Test.** `faults/small/regex-on-long-request-stops-serve`.
