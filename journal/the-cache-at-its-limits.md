# The cache at its limits

## The question

[The design against overload](overload.md) had only run on one machine, where nodes had a share of a core and packets cost nothing. At which load do five nodes on machines of their own stop keeping the 2 s while two are dark? Are they calm within 30 s of each fault's end, and do they stand three times that load?

One machine cannot say: 35,000 real clients need more than its cores, and three times as many need three times that. The smallest cluster that can has five nodes, a quiet probe, three machines for starts and seeders, and one for each 2,900 followers.

## The answer

The 2 s hold for 23,200 followers, and not for 29,000. What runs out is a node's packets, and not its cores. Up to 34,800 the cache recovers from each fault and from three times the load. At 74232d59 it did not in two runs of five. No node died in any run, no entry was wrong, and none was called absent.

Each column is one run, on machines of its own. The figures are the worst seconds from a save to its last follower, unless the row says otherwise. A stretch counts as calm once that is under 2 s again, to within ten seconds.

| Followers | 23,200 | 23,200 | 29,000 | 34,800 | 58,000 |
| --- | --- | --- | --- | --- | --- |
| No fault | 0.4 | 0.4 | 0.7 | 0.5 | **Minutes, to the end** |
| Two nodes dark | 1.3 | 1.3 | **3.3** | **8.9** | |
| Two paused | 1.1 | 1.9 | 1.3 | **8.8** | |
| Calm after their return | At once | At once | At once | At once | |
| Calm after all were killed | 5 | 15 | 5 | 15 | |
| One wiped | 0.5 | 1.0 | 0.6 | 1.3 | |
| A new build's herd: its own feed; the others' | 0.5; 0.9 | 0.6; 1.1 | 0.8; **2.4** | 1.4; **3.9** | |
| Three times the load | 4.3 | 13 | 15 | 52 | |
| The probe's save; fetch; start then | 0.1; 0.4; 0.8 | 0.3; 0.5; 1.2 | 0.1; 0.5; 1.9 | 0.3; 1.3; 10 | 0.8; 0.4; 1.9 |
| `revoke` then: a fingerprint; a name | 2.3; 5.6 | 2.9; 6.0 | 2.0; 4.5 | 3.0; 6.7 | 2.2; 5.7 |
| Calm after that | At once | 10 | 10 | 20 | |

A node's memory peaked at about 1.2 GB. Of the 104,400 followers at three times 34,800, 89,700 got their packs. At 58,000 the probe's own feed stayed under 2 s throughout, so what was full were the followers' ways to the nodes.

The earlier runs of the same trial:

| Nodes; clients | Followers | Dark | Paused | Afterwards |
| --- | --- | --- | --- | --- |
| 74232d59 | 17,400 | 1.2 | 1.5 | Calm |
| 74232d59 | 34,800 | **2.3** | **4.4** | Calm. Its further followers waited for each other's packs, so the load never tripled. |
| Spread heartbeats | 34,800 | **Minutes** | | Never calm again. It had been late before the fault. |
| The same; 160ad050 | 34,800 | **Minutes** | | Never calm again |
| A first caution | 23,200 | 1.2 | 1.2 | Calm |
| The same | 34,800 | **12** | **16** | Calm within 20 s |
| The same; 160ad050 | 17,400 | 1.2 | 1.3 | Calm |

So the best run at 34,800 was the first, of the old code. One more, with 37,700 followers, was ended after the dark to look at the sockets, and both builds had recovered. All runs took 280 core-hours.

## The trial

`faults/lib/crowd/trial.py` is one machine's part, `trial_plan.py` has the times, and `trial_table.py` prints the results. Each machine runs this, with one start time and its own role:

```sh
faults/lib/crowd/trial.py LAUNCHER node|probe|busy|followers INDEX COUNT START --cache NODES --key-file KEY --data DIR --out DIR
```

- **The machines** were virtual ones on AMD EPYC: eight cores for a node, four for 2,900 followers, and two for the probe. Their tunnels carry about 40,000 packets a second each way, and queue for seconds. Hosts differ by a quarter or more, and clocks by some tens of milliseconds. With 20,000 open files a node has 12,100 places, so three have 36,300.
- **The load.** 10,000 builds have ten entries of 6 KB, and 4,500 of them are followed. The five busiest have 11, 6, 3, 1.4 and 0.7% of the followers, and gain an entry every 2 s. Each other gains one every 150 s. Twenty seeders publish 40 entries a second each. Each second 18 instances start on a pack of 2,500 entries.
- **The checks.** Every follower is the product's client on virtual threads, and compares each new entry with what was sent. Every entry must reach every follower. Of the busy seeders' entries a tenth is timed. The followers that make up three times the load check their entries, but are not timed.
- **The faults.** Two nodes are cut off for 30 s, two others pause for 15 s, all are killed and started, and one is wiped. Then 800 instances of a new build start within a second. Then followers, starts and seeders triple for a minute, during which two builds are revoked.

## Where the time goes

A calm node with 7,000 followers uses about two cores, and sends 19,000 packets a second. Its event loops take 0.4 cores, compressing feeds 0.3, the replica 0.2, and the disk, the channels' turns and packs 0.1 each. With two nodes dark it uses under 3.5 cores, sends 35,000 to 41,000 packets, and its link drops 4,000 to 12,000 more.

The least is two heartbeats a second for each follower, which would be 14,000 packets. So a calm node is within 1.4 times the limit of this protocol, and three nodes with 34,800 followers need four fifths of their links before any follower moves. A move costs about five packets each way. The last followers were last because their connections waited in the links' queues. The quiet probe had each entry within 0.6 s meanwhile.

## What was tried

**[Spread heartbeats](bugs/heartbeats-go-out-in-one-burst.md).** On the same machines, a calm node sent 0.8 to 1.4 thousand packets a second again, in place of 3.4. We expected that to mend the failover, and it did not. The next run was the first to collapse, with the new clients and with those of 160ad050, and we suspected the change. Builds then took turns on the same machines, and the old one collapsed too. The first run had probably had quick hosts.

In `OverloadTest`'s model, with the spreading forced on, nodes kept the 2 s after a pause with up to 412 followers in place of 356. Heartbeats that went out before a turn's answers made followers' returns to their first node hedge, and failed that test, so they go after them.

**[Polls with no wait are answered at once](bugs/full-node-turns-followers-away-for-seconds.md).** In the case with narrow links, at 76% of them, the storm had not ended after 60 s without that. With it the links were calm after 10 s, but relapsed for 20 s when followers returned to their first nodes.

**[Caution](bugs/reconnects-keep-a-full-link-full.md).** Three builds took turns on three sets of machines, with 34,800 followers. Two nodes were dark for 25 s, and two paused 30 s later. Each cell has the worst seconds from a save to its last follower, in the dark and in the pause.

| Followers | First set | Second | Third |
| --- | --- | --- | --- |
| 74232d59, with its nodes | **55**; no recovery between | 9.3; **23** | 9.9; **47** |
| Make short polls after a late answer | 8.7; 7.4 | **61**; no recovery between | **67**; no recovery between |
| Also allow for the lag | 10.8; 3.9 | 10.4; 11.1 | 8.5; 3.8 |

The second would have cost the 2 s nothing, but is not enough. The third let any hedged race raise the lag, so that a slow node beside a dead one could have kept its followers for good. The one that we kept needs one node more than a minority to be late, and ran only in the trials above.

**More event loops.** A node has one for every two cores, up to eight, in place of one for every four. In a storm two loops had used 1.2 cores. The gain by itself was not measured.

**Not built:**

- *Connections that outlive their first 0.2 s.* The JDK's socket closes when its connect times out, and the quick second try also repeats a lost packet.
- *A wheel of timers for the channels.* A beat still looks at each followed build, but allocates nothing for an idle one. The timer's thread takes 4 to 8% of a core with 4,500 builds.
- *Counts for a scrape.* With over 9,000 followers one took 0.2 s, and 0.34 at worst.
- *An index for `revoke`.* A name took 4 to 9 s beside 10,000 builds, and a fingerprint 2 to 4 s, with the tool's start on two cores. The list comes after the revocation is saved, and finds retired builds that have lost their names.

## What is left

1. **The 2 s at 29,000 and 34,800,** for which three nodes have places. Only fewer packets would help, and so a longer interval between heartbeats, for which the 2 s have no room.
2. **Links that queue for over 3 s stay full.** See the bug's entry.
3. **Busy seeders wait.** Any late node slows all publishes to 2 MB a second, also when it is late for its link or has only just come back. These seeders send 4.8, so their saves took up to 34 s in a fault and a minute at three times the load, and some seconds now and then with no fault. The probe's took under a second, but for the restart.
4. **A wrong warning.** In the collapse, a publisher that had heard from too few nodes said that "only a cluster of 5 answers at the cache's 5 addresses", and blamed `--peers`.
