# A short job with no key went uncounted

**Found by** a model reviewer, on [an earlier fix](bad-key-file-goes-uncounted.md).

**Showed as.** No node counted a job that had no key file and ended at once.

**Cause.** The count had moved to the agent's thread, and the JVM exited first.

**Fix.** The launcher has the start counted if the key's file is missing, unreadable, empty or a folder, and tells the agent so. The agent counts every other one, so neither guesses what the other did. A job that ends at once is still not counted if its file holds a text that is no key: only the agent reads keys, and an exit does not wait for a node.

**Cost.** Such a start waits for one exchange with a node, and 50 ms at most.

**Test.** `faults/launcher/short-keyless-start-goes-uncounted`, which failed before the fix.
