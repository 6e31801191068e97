# A slow download started over whenever the pack changed

**Found by** a model tester, who read it in the code of e0f0cbc.

**Showed as.** In a test of the node's classes, a pack was dropped while a follower had been reading it for a minute.

**Cause.** A pack that a newer one had replaced was kept for 60 s, which is as long as one answer may take.

**Fix.** It stays while an answer of over 1 MiB is being sent from it, and for 60 s more. If a fourth needs its place, the oldest download goes on.

**Cost.** Such a pack keeps its room longer.

**Test.** `EditionsTest`.
