# A moved name was followed a minute late

**Found by** a model tester, in [the new rules for members](../one-owner-for-the-members.md), before their release.

**Showed as.** The cache's name was moved to a new cluster, and the old nodes then stopped. Running clients refused the new cluster for 57 s.

**Cause.** A cluster that had served beside the client's own counted for nothing until that was a minute gone.

**Fix.** Such a cluster counts at once if it has every given address, and no old member answers.

**Cost.** None is known. It was not timed.

**Test.** `faults/client/moved-name-is-followed-a-minute-late`.
