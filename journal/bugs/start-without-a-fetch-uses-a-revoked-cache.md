# A start without a fetch used a revoked AOT cache

**Found by** a model.

**Showed as.** `revoke` of an AOT cache exited with 0, and the next start loaded its classes from that file.

**Cause.** The launcher asked no node, and a JVM cannot give the file up later.

**Fix.** Before it uses a file that the cluster carries, the launcher asks all given nodes at once, and takes the first answer. The question needs no key, so a forged answer can cost a folder its file. [A start that gets no answer in 100 ms](unanswered-start-uses-a-revoked-cache.md) uses the file.

**Cost.** Such a start takes two round trips longer, or 100 ms if all nodes are silent. Each node gets one more request for it.

**Test.** `faults/aot/start-without-a-fetch-uses-a-revoked-cache`, which failed without the fix. It now allows up to 20 starts, as a busy machine can miss the 100 ms. What it no longer demands is the open case's.
