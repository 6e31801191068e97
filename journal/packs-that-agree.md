# Packs that agree

## The problem

A seeded herd of 800 lost 1.5 times what lone starts do when two nodes fell silent early. Its packs came no faster than the links of the other three. A download goes on at another node only as far as their packs are equal, and [we had expected](pack-format.md) that they are.

They were not. Each node plans with the reports that it has at that moment, and one routine that differs changes all later segments. A real start of payments rejects about 13 of 6,350 entries, which is enough. And a herd moves even without a fault, as every node looks slow to it.

## Options

| Design | Result |
| --- | --- |
| The first variants are those of the ranking without reports, while reports would change at most a fiftieth of them (chosen) | Nodes need not agree on anything. Reports still decide which other variants follow. |
| One node builds the pack, and the others copy it | Not built. It would also save four fifths of the building, but needs a protocol and a choice of that node. |
| A follower tells which entries it has | Not built. The node would have to send the claims of the segments that it skips, from a second file. |
| Fewer moves in a herd | Not built. A slow node would keep its followers. |

Equal packs also need equal entries. So a build that has gained nothing for two minutes gets one more pack, if it has gained anything since the last.

## Measurements

Five nodes each had a link of 160 Mbit/s, and shared two cores with 60 real clients that started at once. The pack was payments', of 10.2 MB, and instances had rejected 1% of it. Two nodes were frozen after 1.5 s. The links then allow about 9 s. Each side is three herds on one cluster, and the sides did not alternate.

| | Before | After |
| --- | --- | --- |
| MB that a client read, with the fault | 12.6, 14.9, 14.8 | 10.2, 10.2, 10.2 |
| Seconds to the whole pack, median | 12.5, 13.5, 13.4 | 9.5, 9.0, 9.7 |
| MB, with no fault | 10.5, 12.0, 11.3 | 10.2, 10.2, 10.2 |
| Seconds, with no fault | 10.3, 8.9, 8.6 | 8.5, 9.0, 8.8 |

The bytes are those of whole segments, so they leave out what was in flight at a move. With no fault the links allow 6 s, and the two cores are the likely limit. The herd of 800 was not run again. Its three nodes need 9 s for 8 GB, so this alone cannot reach the gate.

## What it costs

For up to a fiftieth of the routines, an instance first gets a variant that others have rejected, and the better one at the pack's end. A plan takes two passes where reports have moved more, and the packs then differ as before. They also differ until two minutes after a build's last entry, if nodes planned at different moments.

## Fewer bytes

None of these was built. Payments' code is 22 MB, and deflates to 8.86.

| Way | MB |
| --- | --- |
| Level 6, in twice the time | 8.53 |
| Sorted by name within each segment | 8.81 |
| Each part of an entry in a stream of its own, which needs a new format | 7.64 |
| xz, for a bound | 5.15 |

Of the 7.64, machine code is 3.0, the states for deoptimization 2.2, and the patches 0.9.
