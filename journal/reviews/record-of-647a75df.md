# The record of 647a75df

A model wrote this, and ran the tests. It wrote none of the product's code.

**No record lost, changed or revived an entry, pin, name or revocation. The first four all failed by the 2 s.** Nodes, clients and other cases shared three cores, and each late answer lay mostly on saturated cores. So these runs do not show that the deadlines hold. Aimed cases found seven bugs, some of which lose entries.

## Records

The rig is that of the record at 5a990681, with new seeds and only 6 to 20 followers of its crowded build. A second, newly written checker looked for lost, invented and revived entries in fetches and polls, and found none. Each checker first caught doctored records. Wait is the longest with a ready majority.

| Seed | Nodes | s | Kinds | Saved | Wait | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 9103 | 3 | 150 | all | 5,510 | 3.8 s | **failed**: 22 late |
| 9105 | 5 | 150 | all | 6,400 | 4.8 s | **failed**: 1,070 late |
| 9113 | 3 | 180 | disks losses retires pins revokes | 12,655 | 3.0 s | **failed**: 13 late |
| 9123 | 3 | 180 | kills disks twins revokes expiry clocks pins retires | 4,476 | 6.5 s | **failed**: 63 late |
| 9133 | 3 | 100 | pauses cuts retires pins revokes expiry; no case beside it | 23,367 | 1.9 s | passed |

The first four had an undisturbed majority for only 21, 37, 81 and 30 s. All nine nodes whose disks failed in them exited with 1.

## Found

Each went wrong twice, and its control passed. On these cores some take a little over two minutes.

- `disk/failed-mend-loses-the-deleted-tables`. An earlier form, which restarted a node at once, lost nothing.
- `disk/full-moment-ends-all-upkeep`. An earlier form passed, as the node made room by dropping packs, and exited.
- `disk/damaged-log-acknowledges-saves` and `disk/damaged-index-acknowledges-saves`
- `cluster/revoke-misses-a-build-left-out-of-status` and `cluster/retire-takes-the-aot-cache-of-a-left-out-build`
- `cluster/often-pinned-build-cannot-be-revoked-when-full`

## Other trials, once each

- A failed sync of the store's folder, a manifest or the draft of `CURRENT`, or its failed rename: exit 1, and nothing lost.
- 30 SIGTERMs during a start: none hung or crashed. Early ones give 143.
- A changed bit in a pack's file: the node serves it on and stays ready. Clients of three nodes move on; that of a lone node did not boot in 20 s.
- EIO on writes of packs alone: the node stays up, against C18, and says that it is full. This has no case yet.
- Two trials of failed reads ran out of time, with no result.

## Promises

**Checked:** B1 B2 B6 B9 B10 C2-C4 C7 C9 C11 C12 C18 C26-C29 S2 S4 S10 S14 O9-O12 O16 O24-O27 O30, with the breaks above.

**In part, or by their effects:** B5 B7 C1 C5 C6 C10 C15 C16 C19-C21 C24 C30 C31 C33 C34 C36 C37 S8 S13 O1 O15 O17 O29. Few changes of members and expiries succeeded.

**Not checked:** B3 B4 B8 B11-B13; C13 C14 C17 C22 C23 C25 C32 C35 C38; S1 S3 S5-S7 S9 S11 S12; the other O; all D, E, L and R; all J but J1. Nor were seven founders, or the hostile requests behind the known bugs in `keys/`, whose fixes were only read. Power cuts were simulated by cutting logs.

## Leads, by reading

- If the folder's sync fails just after `CURRENT` is renamed, `Inventory.findFlaw` should spin for a minute.
- Peers' large answers need room in `BodyBudget`, so slow publishers may hold up pulls.
- The manual does not say that the search for damage reads through the kernel's cache.
