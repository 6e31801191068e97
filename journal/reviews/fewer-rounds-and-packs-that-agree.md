# Fewer rounds, packs that agree, and one budget

A model that wrote none of them read the changes to the nodes, the client, the protocol and the chart from f2149ea4 to 4040817f, and tried them on real processes. Its four cores were nearly always full, so it judged no deadline.

## Found

[A reboot paused expiry](../bugs/reboot-pauses-expiry.md). The same model wrote the fix, so no other has read it.

## Tried, and right

| What | Result |
| --- | --- |
| A record under overlapping faults, commands and herds, through an upgrade from 160ad050 and a rotation, with old and new clients: 3 and 5 nodes, 300 s each | No breach in 45,521 saves, 49,984 whole fetches and 1,440 starts in herds |
| The same with 3 new nodes, 270 s | No loss or wrong answer in 33,383 saves. The checker failed it for the pace of two floods; see below. |
| 20 downloads of 9 MB at 0.5 MB/s, from nodes with different reports, while connections broke, nodes were paused and killed, and entries came | Each got every routine and every later entry |
| `revoke --expect` with four new and two old instances, on new nodes and through an upgrade: after confirmations were held, with the old tool, a frozen instance, a paused node, a late start, a name of hex digits, and two names with one `hashCode` | Every count and exit status was right. The upgrade left no gap. |
| `await --auto-seed` on old nodes, through an upgrade, and with the one seeder frozen and a node killed | It passed each time. The seeders were not counted reliably. |
| Seven orders of snapshots, unseen starts and seen ones | A gap exactly where a run was lost |

The two floods overlapped, and took 808 and 1,064 ms for each MiB, where the checker allows 750 for one. Together they took 616. The clients' budget was suspected, since a publisher without tokens takes the longest pause. With floods alone, alternately, eight took 250 to 530 ms for each MiB, and eight of f2149ea4 took 321 to 574. So it did not repeat.

## Only read

The chart's count of members, `savings` by periods, the deleted repair, and a successor's round. A download cannot splice two packs, since a node goes on only from a chain that its own edition has.

## Leads

- A seeder that has traffic and reaches only its build's first node keeps its one place there. An instance that asks only that node may never hear of the vacancy at the others.
- A seeder of 160ad050 cannot say that it starves, so a new node may give it no second.
- A publisher takes the longest delay that any one node has named, and its follower's hedges spend the same tokens. With a pause of up to 1.6 s, a seeder that got a signal has few tries in its 3 s.
- A pack leads up to a fiftieth of its routines with a variant that others have rejected. Nobody has measured a start whose hottest methods are among those.
