# Closing a node failed on a slow disk

**Found by** `PipelineTest`, once, on a busy machine.

**Showed as.** `Node.close` threw "a write to the disk has not returned", and left the folder locked.

**Cause.** It gave a write 5 s and the other threads 3 s, though a disk has failed only after a minute.

**Fix.** It waits for that minute. A process that is told to stop ends after 5 s all the same, since all that it acknowledged is durable.

**Cost.** None.

**Test.** `RocksDiskTest`, with a commit that takes 7 s.
