# A case wiped the majority before the survivor had the build's name

**Found by** a run of all checks, in `faults/cluster/accept-loss-follows-only-a-shortened-list`.

**Showed as.** All 50 entries survived, and the build had no name.

**Cause.** The case was wrong. It waited for the survivor's entries, but a name is a note of its own, which the case's client sent after its code. The failed run's folder shows that the survivor never had it: the name is in none of its files, and is in those of the case's second cluster. We cannot tell whether the two wiped nodes had it, since a client's close waits only 160 ms for a slow cache.

**Fix.** The cases' `Fill` waits until the name is saved too, and the case waits until the survivor alone lists the build by name with its 50 entries. `recovery-loses-a-revocation` had the same race by reading, and now waits until its survivor knows of the revocation.

**Test.** Right after the old wait, some node lacked the name in 3 of 24 fills under `checks.stall`. With notes held up for 0.7 s at the survivor, that one lacked it in 3 of 6. The whole old case still passed all 20 runs with such delays, probably because a node on a crowded machine takes longer to stop than to pull.

**The same elsewhere.** We read the other cases that accept a loss, and `RecoveryTest`. They ask the survivor for what they need, which makes it pull, or they need nothing of it. We also ran cases of several nodes with all publishes held up for 0.7 s at the first node (57 cases) or at the third (53). None failed, but the machine was crowded then too.
