# Silent nodes let zombies pile up

**Found by** the model that wrote [an earlier fix](plain-probes-leave-zombies.md), as a lead.

**Showed as.** While no node answered, each plain start left a zombie to a first process that never waits, such as `sleep`.

**Cause.** The launcher knew only of a JVM that it never waits.

**Fix.** It also looks whether the first process still has a zombie of ours. If so, it ends its own child after 50 ms. So only the starts before the first zombie leave one.

**Cost.** In such a container, a node that is over 25 ms away may miss later plain starts.

**Test.** `faults/launcher/silent-nodes-let-zombies-pile-up`, which failed before the fix.
