# edited-options-file-makes-starts-plain (open)

**Found by** a model.

**Shows as.** If conf/seeder.options is edited to be shorter and has no final newline, every instance runs as plain java, though none reads that file.

Class: P (another broken promise)

Takes: an unusual setting or program

Promise: L1, a service starts on shared code

Shows: Each start says that the file is cut short, and runs as plain java. With a final newline, and in 5a990681, the agent starts.

Cause: Since 3431db4a, `is_whole` takes such an edit for a cut, and is asked also of files that this start does not read.

**Fix.** None yet.

**Test.** `faults/launcher/edited-options-file-makes-starts-plain`, which is expected to fail.
