# `retire` dropped the AOT cache of a pinned build

**Found by** a model tester.

**Showed as.** Two builds shared an attachment. Among 85 other builds, retiring one dropped it.

**Cause.** Past 2 MiB of a service's notes, a status left out its least used builds, and the commands took that for the whole list.

**Fix.** A client [reads such a status in pages](../pages-of-a-status.md), and a node counts as having answered only with its whole list.

**Cost.** A large status takes several requests to each node.

**Test.** `faults/cluster/retire-takes-the-aot-cache-of-a-left-out-build`.
