# `revoke` passed beside a node that knows no revocations

**Found by** a model tester.

**Showed as.** An instance that started at that node installed the code.

**Cause.** The command did not ask whether each node acts on the note.

**Fix.** Each member's roll says whether the build is revoked there. An earlier release gives no roll, so the command names it and fails.

**Cost.** `revoke` exits with 1 until all nodes are upgraded. A node of ad5bf258 still hands out the code.

**Test.** `faults/cluster/revoke-passes-beside-an-old-node`. It passed if the command failed or the instance took no code. Since 0.7 instances refuse such a node, so each of the two hid the loss of the other. The case now demands that the instance takes no code. With that refusal taken out of `Call`, it installed 125 entries, and the case failed. It does not judge the exit status, as the command does not wait long for the last node.
