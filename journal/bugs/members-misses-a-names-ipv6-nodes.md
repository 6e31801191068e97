# `members` missed a name's IPv6 nodes

**Found by** a model tester, in [the new rules for members](../one-owner-for-the-members.md), before their release.

**Showed as.** With A and AAAA records and nodes on IPv6 alone, `members` exited with 1.

**Cause.** The other family came in only at a lookup after all of the first had failed. The command had ended by then.

**Fix.** The last failure brings them in.

**Cost.** None is known. It was not timed.

**Test.** `faults/client/members-misses-a-names-ipv6-nodes`.
