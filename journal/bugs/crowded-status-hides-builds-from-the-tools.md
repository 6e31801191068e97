# The commands did not find a service's least used builds

**Found by** a model tester.

**Showed as.** `revoke` knew no build of an old name, and `retire --unused-for` overlooked the oldest.

**Cause.** Past 2 MiB of a service's notes, a status left out its least used builds, and the commands took that for the whole list.

**Fix.** A client [reads such a status in pages](../pages-of-a-status.md), and a node counts as having answered only with its whole list.

**Cost.** A large status takes several requests to each node.

**Test.** `faults/keys/crowded-status-hides-builds-from-the-tools`.
