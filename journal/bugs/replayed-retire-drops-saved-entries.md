# A recorded retire worked on another cluster

**Found by** a model tester, at e0f0cbc.

**Showed as.** A `retire` was recorded, and sent without any key to a new cluster with the same key. It dropped a pinned build.

**Cause.** The request named only a fingerprint and an epoch, and a new cluster starts at epoch 0.

**Fix.** Each step of [the members' vote](failed-retire-drops-later-saves.md) names the cluster, and a vote needs the token that the node drew for a hold that still lasts. Nodes refuse the earlier request.

**Cost.** Earlier releases' tools cannot retire. A recorded hold of a failed retire can keep a build from saving for 5 s, once after each start of a node. Nodes now look among the failed attempts on their disks, so a node holds an attempt a second time only if it was stopped or unconfirmed as its hold ended, or has lost that disk.

**Test.** `faults/keys/replayed-retire-drops-saved-entries` and `VotesTest`.
