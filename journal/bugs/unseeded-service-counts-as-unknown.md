# An unseeded service counts as unknown

**Found by** a model tester.

**Showed as.** The metrics counted instances with a service's key under `unknown`.

**Cause.** They took the names of services only from stored builds.

**Fix.** `Attendance` keeps the service of each follower's key.

**Cost.** None is known. It was not timed.

**Test.** `faults/keys/unseeded-service-counts-as-unknown`
