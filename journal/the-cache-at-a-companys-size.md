# The cache at a company's size

## The question

Does one cache keep its 2 s for 100,000 followers of 4,500 builds, while each node restarts and while two of five lose power? And what do a publish, a delivery, a quiet pack, a catch-up and `status` cost on machines of their own?

[One machine](a-companys-load.md) held 32,000 followers, which were not real clients. Its nodes shared one disk, and could not lose power.
The smallest cluster that can say has five nodes, and enough machines for the two threads that each real client has.

## The answer, at 160ad050

No. The 2 s held for 10,300 followers, and not for 20,300. With 35,300, the followers' own reconnecting kept the network full long after the nodes were back. No follower got a wrong entry, and no node crashed.

| Gate | Asked | Measured | |
| --- | --- | --- | --- |
| From a save to its last follower while two of five nodes are dark: p99; worst | 2 s | 1.3; 1.9 s with 10,300 followers | Met |
| | | 2.6; 4.6 s with 20,300 | **Missed** |
| | | About 120 s with 35,300 | **Missed** |
| Followers that have run, through restarts of each node | 100,000 | 20,300 within 2 s. 35,300 got every entry, up to 42 s late. | **Missed** |
| A node's CPU time for a published entry | 70 µs | 620 µs, and 170 more for its pack | **Missed** |
| For a delivered entry, at 15 followers | 5 µs | 90 µs | **Missed** |
| A start on shop's pack, which no node has served lately | 0.7 s | 0.50 to 0.62 s | Met |
| A wiped node's catch-up | 4 s a GB | 24 s a GB: 67 s for 2.8 GB | **Missed** |
| `status` at 4,600 builds | None | 1.0 to 1.6 s | |

A commit with the files of 400 GB was not run. The store never had much more than 6 GB.

## The runs

Five nodes had a virtual machine each, with eight cores of an AMD EPYC of family 25, model 17 (Zen 4). The load had 20 or 48 more of them. Each case ran once. Three limits of these machines bear on every figure:

- Their traffic goes through tunnels, which carried about 38,000 packets a second out of a node. With over 5,000 followers, a node's tunnel dropped up to 12% of its packets.
- `ulimit -n` was 20,000, and could not be raised. So a node held about 12,100 followers, and three held 36,300. The manual asks for twelve files for each instance.
- Their hosts were busy, and took up to 43% of a node's cores. The clocks agree only to some tens of milliseconds.

```sh
LOAD="fleetwarm lab herd remote"; O="--cache $NODES --key-file $KEY"
$LOAD fill $O
$LOAD share $O --shares 96 --share $I --followers 20000 --seconds 150 --linger 20 --start-at $T --out $I.gz
$LOAD tally --cuts 0,20,100,138 *.gz
fleetwarm lab faults record $O --rate 2 --instances 0 run.record     # beside each
```

Every follower is the product's own client, and compares each new entry's code with what was published. There are 4,500 made-up builds, of which 45 have 4,200 entries of 6 KB and the rest ten. The first build is a large one, and has 4% of the followers. Twenty seeders publish 40 entries a second each, to 15 further followers. Seven stored builds gain an entry a second, and 17 clients a second start on a pack of 7.6 MB.

From 20 s on, one node after another is stopped and started, 15 s apart. Each was ready again after 3 to 5 s. At 101 s two nodes are cut off and lose power, and they are back 35 s later.

| Seconds: p99; worst | 10,300 followers | 20,300 | 35,300 |
| --- | --- | --- | --- |
| **From a save to its last follower:** no fault | 0.65; 0.87 | 0.59; 0.72 | 0.82; 1.4 |
| While each node restarts | 0.44; 0.75 | 0.66; 1.3 | Not in this run |
| While two nodes are dark | 1.3; 1.9 | 2.6; 4.6 | 118; 121 |
| Once they are back | 0.43; 0.59 | 0.50; 0.69 | 86; 88 |
| **A save:** no fault | 3.1; 3.9 | 2.5; 3.3 | 3.3; 4.2 |
| While two nodes are dark | 6.1; 7.3 | 25; 28 | 32; 38, and later 111 |
| **A start's pack:** no fault | 0.83; 1.3 | 1.1; 1.6 | 1.4; 1.9 |
| While two nodes are dark | 0.99; 2.5 | 6.4; 8.7 | Some had none after 120 |
| Deliveries | All 1,943,250 | All 2,086,050 | 92% had come when the followers exited |

With no fault, the median from a save to its last follower was 0.2 s. The target of 200 ms at the p99 is missed at every size. A node used about 0.6 cores for idle followers, 1.3 to 2.7 under the load, and at most 1.2 GB of memory. The recorder's promises held beside 10,300 and 20,300 followers.
At 20,300, some load machines were short of CPU time. On the 35 that kept up, the worst was still 3.4 s.

The run of 35,300 had no restarts, and its two nodes were dark from 45 to 81 s. It took a save's time from the client, which can overstate a delay by some seconds.

## A storm that feeds itself

The storm began a few seconds before the fault. Commits took 50 to 70 ms for a moment, rounds among the nodes grew slow, and followers missed heartbeats. Such a follower asks one node after another, each on a new connection. It gives up after some seconds, and tries again after a pause of 1.6 s at most. So a follower that gets no answer sends several times as many packets as one that is served.

When the two nodes fell silent, a survivor's packets rose from 20,000 to 38,000 a second, and stayed there. The tunnel's process then had a full core, and the node used under three of its eight. Most failures were `Connect timed out`. Nodes reached their limit of connections, and held as few as 450 followers. The return of the two nodes changed nothing. Entries were late for 85 s more, until most followers had exited.

So the network sets the size at which this begins, and a real one would set it higher by an amount that we did not measure. But nothing in the client ends it. Its pauses do not grow with the length of an outage or the size of the crowd, and starts and seeders wait behind followers that have nothing to fetch. That is [a known issue](../README.md#known-issues), and it was not repaired for this release.

## The other figures

**A publish and a delivery.** Fourteen seeders each published 88 entries a second for 40 s, in a store of 5 GB, first with no follower and then with 15 each (`share --followers 0 --starts 0 --seeders 14 --rate 88 --audience 0`). A node used 31 to 37 CPU seconds for the 49,280 entries, of which 4 are an idle node's, and 8 more for their packs. The 739,200 deliveries added 66 CPU seconds in all. The time is spread over compactions, commits, the replica and sockets, as in [the earlier profile](segments.md#where-the-time-goes). Two earlier pairs, whose seeders sent each entry at once, had about 890 µs and 77 µs.

**A quiet pack.** A real seeder of shop saved 15,289 entries, whose pack is 26 MB. All nodes were restarted, and the packs were dropped from the machines' page caches, though their hosts may have had them still. Five clients then each named another node (`remote packs`), and had read one smaller pack before. A second reading took 0.44 to 0.60 s. This is the client's reading, and no JVM installed the code.

**The catch-up** was of 446,000 entries in 4,557 builds, with no other load. It counts the node's start. The 2.8 GB are 1.5 GB on disk.

## What failed

- **A run of 100,000 is void.** Its JVMs had 2,500 clients each, and took minutes to start their threads, so the followers were never all there. Each node held its 12,100, and none crashed. We did not repeat it, since five nodes had files for only 60,500, and 35,300 filled the tunnels. 200,000 were not tried.
- **The first run of 35,300 had 1,765 clients in a JVM,** on 20 machines. It went through restarts of each node and the loss of two, and all 3,220,770 deliveries came. The worst were 19 s late in the restarts and 42 s with two nodes dark, mostly on machines that lost much of their time to their hosts. That run recovered by itself, about 30 s after the nodes were back. We took the load for the cause. With 250 clients in a JVM it was worse, probably because they could reconnect as fast as they liked.
- **In that run the recorder reported five unsaved publishes.** Its own `retire` of their build was under way when the two nodes fell silent. The build then saved nothing until they were back, [as the manual says](../docs/retiring.md).
- **Two short runs seemed to deliver one entry 2.1 to 2.6 s late on every machine.** The lab had taken a save's time from the publication, whose clock begins anew after a stall. It now watches for the save.
