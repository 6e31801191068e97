# A node on an old disk saved, and served the feed

**Found by** a model tester, at e0f0cbc.

**Showed as.** A node came back on a snapshot, with one that had been down. Their feed lacked a saved entry, they handed out a retired one, and what they saved was dropped later.

**Cause.** Nodes that could not rule out an old disk still acknowledged publishes and answered polls.

**Fix.** Such a node refuses publishes, and clients do not count its receipts (`Quorum`). A poll is answered only from a confirmed majority. Packs and partial fetches are still handed out, as after a power cut they must be. With [the members' vote](failed-retire-drops-later-saves.md), no member has missed a retire that succeeded.

**Cost.** With one node of three down and another restarted, nothing is saved and no feed is served until the first is back or replaced.

**Test.** `faults/cluster/old-disk-serves-unconfirmed`, `RecoveryTest`, `PublishAttemptTest`, both simulations and `lab faults`. Those that expected unconfirmed nodes to save now expect the opposite. The script now takes either status of its retire, and checks that the build fared accordingly.
