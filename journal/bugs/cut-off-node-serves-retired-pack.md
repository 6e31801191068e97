# A node that was cut off served a retired pack

**Found by** a model tester, at e0f0cbc.

**Showed as.** After `retire` had succeeded, a node that had missed it still booted instances on the old entries.

**Cause.** A majority was enough for a retire, and a boot waits for no peer.

**Fix.** A retire succeeds only once every member has stored the new epoch; see [the members' vote](failed-retire-drops-later-saves.md).

**Cost.** `retire` fails while a member is cut off.

**Test.** `faults/cluster/cut-off-node-serves-retired-pack`. It needed a retire to succeed beside a cut-off node. Now it cuts the node off before a retire and right after one, and holds the boot to the status.
