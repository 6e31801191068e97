# `revoke` missed one build of a name

**Found by** a model tester.

**Showed as.** It revoked one of a release's two builds, and exited with 0.

**Cause.** Past 2 MiB of a service's notes, a status left out its least used builds, and the commands took that for the whole list.

**Fix.** A client [reads such a status in pages](../pages-of-a-status.md), and a node counts as having answered only with its whole list.

**Cost.** A large status takes several requests to each node.

**Test.** `faults/cluster/revoke-misses-a-build-left-out-of-status`.
