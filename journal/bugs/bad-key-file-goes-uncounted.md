# A start with a bad key file went uncounted

**Found by** a model tester.

**Showed as.** With an empty key file, or a folder in its place, no node counted the start.

**Cause.** The launcher guessed from the file's permissions whether the agent would read a key, and the agent left the count to it.

**Fix.** That guess is deleted. The agent counts the start whenever it cannot read the key.

**Cost.** A JVM that exits before a node has answered is not counted.

**Test.** `faults/launcher/bad-key-file-goes-uncounted`.
