# old-store-without-a-commit-counts-as-damaged (open)

**Found by** a model.

**Shows as.** A store of e0f0cbc that ended before its first commit counts as damaged after the upgrade, so its new cluster never forms.

Class: H, with no data at stake. Emptying the folder, or `--accept-loss`, ends it.

Takes: a kill of a node of d6c36f9, e0f0cbc or ad5bf258 in its very first start, and then an upgrade. New since 5a990681.

Promise: O18 (data folders open unchanged) and O1.

Shows: the node sets its empty store aside and says `waiting for an operator`, and the cluster does not form.

Cause: for a store with no commit, `CommitMark.noted` takes `last-commit` as proof that there was a twin. Those releases wrote none.

Tried: telling the two apart by the file's content. Those releases left it empty, so the folder is the same as one of today's whose log and marks were all emptied or deleted.

**Fix.** None yet.

**Test.** `faults/disk/old-store-without-a-commit-counts-as-damaged`, which is expected to fail.
