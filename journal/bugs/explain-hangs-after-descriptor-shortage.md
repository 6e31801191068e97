# `explain --pid` hung after a shortage of descriptors

**Found by** a model tester, at e0f0cbc.

**Showed as.** After one question during a shortage, no later one had an answer.

**Cause.** The socket's thread took every failure of `accept` for the JVM's exit, and the socket kept listening.

**Fix.** The thread pauses and goes on until the socket is closed. A socket that could not be opened is tried again too.

**Cost.** Without a writable `/tmp`, two failed system calls every three seconds.

**Test.** `faults/agent/explain-hangs-after-descriptor-shortage`.
