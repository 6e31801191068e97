# A full heap ended `replay` with the status 0

**Found by** a model, in reading the code.

**Showed as.** A guest kept its requests until the heap was full. `replay` answered 122,256 of 400,000, and exited with 0. `run` and `serve` end through the same code.

**Cause.** The report of the `OutOfMemoryError` needed memory too. That second error ended the guest's thread, and a JVM whose last thread dies exits with 0.

**Fix.** The thread ends the process in a `finally`, with 1 unless the guest gave a status. The message is encoded at the start.

**Cost.** None.

**Test.** `faults/small/full-heap-ends-replay-with-zero`.
