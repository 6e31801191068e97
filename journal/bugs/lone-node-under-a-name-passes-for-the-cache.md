# A lone node under a name for all passed for the cache

**Found by** a model tester, at 5a990681.

**Showed as.** A client with one name for three nodes took a lone replacement's empty pack for whole, and saved on its word. The entry was lost when the node was mended.

**Cause.** The guard counted the items of `--cache`, and not the addresses of a name.

**Fix.** A name stands for all its hosts, and an answer counts only from the cluster that has most of them. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** A start under such a name waits for a second node to say whose it is.

**Test.** `faults/client/lone-node-under-a-name-passes-for-the-cache`.
