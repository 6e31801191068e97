# A reinstall ignored the members on the kept volumes

**Found by** a model tester, at 5a990681.

**Showed as.** Three ready pods saved nothing, as their volumes were of a cluster of five.

**Cause.** The chart looked only for a StatefulSet.

**Fix.** The chart keeps its count in a ConfigMap that outlasts the release. An install on kept volumes runs the Job that adds members, and refuses a lower count with the one that works. The volumes alone would not do, as those of removed nodes stay too, so they count only where there is no such record.

**Cost.** Whoever runs Helm must be allowed to list the namespace's volume claims.

**Test.** `faults/cluster/helm-reinstall-ignores-the-kept-members`.
