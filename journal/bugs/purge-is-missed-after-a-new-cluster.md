# A client missed a purge after the cluster was deployed anew

**Found by** a model tester.

**Showed as.** A client had outlived a cluster in which its build was purged. It kept code that the new cluster purged while it was away.

**Cause.** It kept the highest count of purges that it had heard, from whichever cluster.

**Fix.** A `PurgeCount` names its cluster, and a new cluster counts from 0. A whole answer also lowers the count. The inbox and the outbox use the same rule.

**Cost.** A client that moves to a cluster which has ever purged its build drops its code once, and stops seeding.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
