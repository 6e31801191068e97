# A rotating name made a client reconnect for ever

**Found by** a model tester, in [the new rules for members](../one-owner-for-the-members.md), before their release.

**Showed as.** Under round-robin DNS an idle client reconnected about nine times a second.

**Cause.** The places took the order of each lookup. A new order renewed all links, and each new link looked the name up.

**Fix.** Known hosts keep their order. One that a lookup leaves out stays until it fails or leads to another cluster.

**Cost.** None is known. It was not timed.

**Test.** `faults/client/rotating-name-reconnects-for-ever`.
