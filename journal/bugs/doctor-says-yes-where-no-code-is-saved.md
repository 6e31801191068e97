# `doctor` says Yes where no code is saved

**Found by** a model tester, at 642e7c48.

**Showed as.** `doctor --auto-seed` said that later starts get this JVM's code, and exited with 0. But the service was at its quota, or the release was revoked, and every start stayed cold.

**Cause.** The doctor looked only at whether a node was ready, and at the notes of its one fingerprint. A build with no code has no notes, and only the nodes know its release's revocation.

**Fix.** The doctor asks each node for its `Outlook` for the fingerprint and traits. The node answers from its quotas and the release's stand-ins, and stores nothing. One node's revocation is a No, and so is a lack of room that leaves no majority.

A trial publish would have needed no new request. But it would date the build, and a reader's key could not make it. A field in the answer to `Nearest` would have broken earlier clients, which refuse an answer with more bytes.

**Cost.** One more round of requests in `doctor`. Nodes of earlier releases cannot answer, and count as having room.

**Test.** `faults/cluster/doctor-says-yes-where-no-code-is-saved`, which failed 3 of 3 before.
