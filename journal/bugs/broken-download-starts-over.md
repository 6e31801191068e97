# A download that broke started over

**Found by** a model developer, as the limit of [an earlier fix](slow-download-starts-over-for-ever.md).

**Shows as.** A link broke halfway through 12 MB. It cost nothing by itself, but 18 MB were read if the build had grown and the node had restarted meanwhile. No entry is lost.

**Cause.** A pack is one chain, whose segments number their claims by all that came before. A node can go on only in a chain that it has, and a changed build makes another.

**Fix.** Packs [are stored](../stored-packs.md), and a replaced one stays for a minute after its last download and after a restart.

**Cost.** A second copy of the pack on disk for that minute.

**What stayed.** The case then still failed in 4 of 11 runs. In the two that were traced, its download began within a second of the seeding, before the build's pack was stored. It then reads an early pack and the feed after it, which do not outlast the node. A newcomer now reads the next pack as it grows, if the build has doubled since the present one. That costs at most twice the last pack's work in all. Up to half of a download can still be entries after the pack, and a restart in those starts it over. Also, a follower that moves to another node starts over if that node's pack differs. It would have to tell which entries it has, and the node to build a pack for each such follower, just when a herd has lost a node. Nodes that planned with the same entries now [have packs that agree](../packs-that-agree.md), whatever few reports they had.

**Second fix.** A follower now does [tell what it has](../the-rest-of-a-download.md), in a pack and in the feed. It costs a request of about 9 bytes for each entry, and the node a chain of its own.

**What failed.** Packs in the order of arrival, so that a build which grows keeps its pack's beginning. The case then passed. But a pack must bring [the hottest routines first](../../docs/guarantees.md),
and nodes get entries in different orders, so a follower that moves would always start over.

**A false pass.** For a while the case passed, because the follower left the broken link for the lone node's own name. Clients call a lone node only at the given addresses again, so such cases meet their faults.

**Test.** `StoredPacksTest` holds the first fixes. `RestOfADownloadTest`, `ServingSimulationTest` and `faults/client/broken-download-starts-over` hold the second.
