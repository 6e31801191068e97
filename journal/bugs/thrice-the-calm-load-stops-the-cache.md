# Open: a start waits behind thousands of other builds

**Found by** a model, in [the runs at three times the calm load](../overload.md#three-times-the-calm-load).

**Shows as.** While 3,000 builds start within four seconds at nodes with a fifth of a core, another build's start had its pack after 7.5, 14.5, 16.1, 8.8 and 16.1 s in five runs. The first was before that day's changes, which may have made this worse. Saves, fetches and `revoke` go on, and no node dies.

**Cause.** It was not traced. Starts wait in order of arrival, both at the door and for their packs. Each asks every node, and one node built 12,650 packs for 7,373 starts, probably since channels were closed for room meanwhile.

**What is left to try.** Serve the newest start first, which has yet to ask another node. Build no pack for a start that has gone. The first would change how a seeded herd is served, and was not timed.

**Test.** `faults/cluster/thrice-the-calm-load-stops-the-cache` with `LOADS=builds`, expected to fail.
