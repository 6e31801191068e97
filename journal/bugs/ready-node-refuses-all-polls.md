# A node that answered no poll said plain "ready"

**Found by** a model tester, who was trying to break the fixes for retiring and full disks.

**Showed as.** With one node of three down and another restarted, the third refused every poll, and `/ready` said `ready`.

**Cause.** The node was confirmed itself, and `Pulse` took a read without a confirmed majority for a success.

**Fix.** After two such reads its state is `serving, with unconfirmed peers`. It still gives 200, since it hands out packs and what a fetch finds.

**Cost.** None.

**Test.** `faults/cluster/ready-node-refuses-all-polls`.
