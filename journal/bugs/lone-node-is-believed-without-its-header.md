# A lone node of an early release was believed

**Found by** a model tester, at 5a990681.

**Showed as.** It called saved entries absent.

**Cause.** Reads were judged by an unsealed header, and an answer without it passed.

**Fix.** Each answer says whose it is, under the seal. A node that does not say is asked, once for each connection. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** One more exchange for each connection to a node of an earlier release.

**Test.** `faults/cluster/lone-node-is-believed-without-its-header`. Since 0.7 a client refuses an answer that does not say whose it is. With that refusal taken out of `Call`, the case failed: 10 of 30 fetches were called absent.
