# A failed node froze or aborted in its exit

**Found by** a model tester, at 5a990681.

**Showed as.** Of 41 nodes whose disk failed just after a `retire`, 4 froze and 8 died of SIGABRT.

**Cause.** `Runtime.halt` stops the JVM's threads and then runs the C library's exit handlers. RocksDB's joins its flush thread, which was waiting to attach to the stopped JVM.

**Fix.** A process that has loaded RocksDB leaves by `_exit`: after a failure, a signal or a failed start. After a failure or a signal it first sets an `alarm` whose handler is `_exit` too, so that deadline needs neither the JVM nor the log. Its status is then 14.

Nodes run on JDK 17, which has no stable way to call C, so `Exit` uses JNA. A node could have killed itself through `ProcessHandle`, but that refuses the own process, and a signal gives no status 1.

**Cost.** One more library in `lib/tools`.

**Test.** `faults/disk/node-freezes-after-a-failed-write`. No test makes the alarm go off.
