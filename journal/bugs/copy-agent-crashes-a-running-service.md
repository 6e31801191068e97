# A second `copy-agent.sh` crashed a running service

**Found by** a model tester.

**Showed as.** SIGSEGV at the service's next new thread.

**Cause.** `cp` rewrote `heap.so` in place, which drops a process's private pages of it.

**Fix.** The script copies each file under another name, and renames it.

**Cost.** None.

**Test.** `faults/launcher/copy-agent-crashes-a-running-service`.
