# When every store is damaged

A node sets a damaged store aside and starts blank. Blank nodes that all see each other form a cluster. So a power cut on disks that ignore fsync
gave a new, empty cluster that called saved entries absent, though each node knew of its damage.

| Option | Result |
| --- | --- |
| Form a cluster only with a flag | Not built. Every first start and every deployment file would need it, and a flag that stays in a unit file protects nothing. |
| Keep the cluster's id in a file beside the store | Not built. Folders of earlier releases lack it, and the file can be damaged too. |
| A node that has set a store aside neither proposes nor pledges | Chosen. Forming needs every member's pledge, so one such node holds back all, also those whose disks are gone. |

The evidence is the `damaged` folder, which appears by the same rename that removes the store. The runbook lets an operator delete it, so the new store
gets a note as well. The way on is the `--accept-loss` that a lost majority already had.

The new state, *waiting for an operator*, is told only to people. Peers hear *forming*, so their format is unchanged. It shows once all members have
answered, since until then a majority with stores may yet come up.

Folders that were all emptied still form a cluster. Nothing tells that from a first start.
