# Under `helm template` a new service got no key

**Found by** a model tester, at 5a990681.

**Showed as.** Its secrets stayed empty.

**Cause.** The Job was named by the revision, which is always 1 there.

**Fix.** Its name has a hash of the values too. A new fleet key changes no value, so there the Job must be deleted before the next apply.

**Cost.** None.

**Test.** `faults/cluster/templated-chart-gives-a-new-service-no-key`.
