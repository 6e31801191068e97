# Following a build as one state machine

## The problem

`Follower`, `SideFeed` and `RevocationWatch` each polled a build on a thread of their own, and read the clock themselves. So none could run in the simulation, which had a hand-written follower in their place. Their rules were tested by scripts that sleep through real outages.

## The design

`Following` is handed the time and does no I/O. It is made of `Race`, `Download`, `Pace` and `SidePolls`. It asks `Nodes` for requests, and reads how far each has come from an `Exchange`, which a driver writes between two steps. `Follower` drives it over sockets, `SimDriver` against the real nodes in simulated time, and `ModelCache` against links of given speeds. `Fetcher` drives the same `Download` for single answers.

The side feed and the watch for revocations became one kind of poll. Their two threads are gone, and so is one of their two link threads and the lock by which they took turns.

| Option | Result |
| --- | --- |
| All I/O on link threads, with events for the machine | Not built. Each idle instance would keep a second thread. The driver still holds a healthy poll and reads the pack itself. |
| `Exchange` as an interface | Built. Plain fields that the driver writes took about 40 lines less. |
| The relay as one more node, judged by `Pace` | Not built. It might save 400 lines, but a trial at a node is a whole download, which [was rejected for herds](relays-and-near-nodes.md#returning-to-a-relay). The relay's rules stay in the driver, and the simulation does not run them. |

**The wrong guess was that it would be smaller.** It has 1,750 lines where the threads had 1,350. A blocking loop keeps its state in local variables, and needs no driver.

The first version emptied its queue with `clear`, which the agent's stand-in for that queue refuses. No unit test can see that, and every case with a real agent did.

It also read all of a side poll before any more of the pack. `ColdBoot`, whose fake node answers such a poll with the whole pack, then took 1.5 s for 12 MB on one core, against 1.15 s. The two now take turns, as the threads did. With side polls that bring nothing, 28 runs each on a busy machine took 0.8 to 1.5 s before and 0.9 to 1.5 s after, with medians of 1.05 and 1.15 s. [That was noise](reviews/following-as-a-machine.md). Such a start has one thread less. It loads three more of the client's classes, and about as many in all.

## Leaving a slow node

A download that lags used to stay for four times as long as its first answer took, unless a side poll was at least twice as quick. That poll might go to the slow node itself. Now it goes to the next node first, and the trial lasts as long as its answer takes, since that is what a move would cost. A download also stays if the rest will come within twice that time.

Old and new ran alternately on seven cores of a busy machine. The table has the last pack of each run, in seconds.

| Herd | Before | After |
| --- | --- | --- |
| 90 clients, and one node of three at 20 kB/s | 2.0, 3.3, 0.02, 0.9, 0.02 | 0.5, 0.3, 0.7, 0.8, 0.4 |
| The same after an outage of 2 s | 1.3, 1.1, 1.2, 1.2, 1.2 | 1.2, 1.1, 1.4, 1.3, 1.3 |
| 600 clients and 3 MB, five nodes on one core: the first herd | 11.9, 12.8, 11.0 | 9.9, 8.6, 10.2 |
| Their second herd | 3.6, 3.8, 3.2 | 6.2, 4.8, 3.8 |
| Their third herd | 3.1, 3.4, 2.2 | 2.9, 2.8, 2.9 |

In the overloaded herds both sent the same bytes within 0.2%. The second herd was later with the new rule in each run and the first sooner, [probably as the nodes were less warm](reviews/following-as-a-machine.md). Nor was it traced why packs take 1.2 s after the outage, where the model needs under 0.5.

## Cases that became unit tests

Each bug was planted in today's code, and the script was deleted only after its twin had failed with it. The bugs were planted by the model that wrote the twins, from the causes in `bugs/`.

| Script | Core-seconds | The planted bug | The twin that failed |
| --- | --- | --- | --- |
| `outage-moves-a-client-to-another-cluster` | 62 | Any cluster that serves succeeds a silent home. | `BearingsTest.home_outageWhile…` |
| `reused-address-serves-another-cluster` | 57 | The first answer makes the home. | `BearingsTest.home_anotherCluster…` |
| `one-address-of-seven-passes-for-the-cache` | 54 | `mayBeListed` is always true. | `BearingsTest.home_clusterOfThree…` |
| `returning-old-node-strands-a-client` | 51 | Any roster replaces the known one. | `BearingsTest.home_replacedNode…` |
| `client-never-returns-to-its-addresses` | 42 | After a change only the names are called. | `BearingsTest.toCall_learnedNames…` |
| `stale-list-never-asks-for-the-members` | 19 | A list as long as the cluster is taken for right. | `BearingsTest.toCall_listIsAsLong…` |
| `stale-addresses-stop-reads-and-saves` | 19 | A cluster must be half as large as the list. | `BearingsTest.home_allMembers…` |
| `hung-node-hides-a-healed-majority` | 55 | A race asks each node once. | `FollowingTest.outage_endsWhile…` |
| `side-feed-never-backs-off` | 31 | Side polls go on at full rate in an outage. | `FollowingTest.outage_afterALargePack…` |
| `revoke-is-not-heard-during-a-download` | 21 | Only a large pack gets side polls. | `FollowingTest.revocation_during…` |
| `herd-stays-at-a-slow-node` | 32 | A trial lasts four times an answer. | `FollowingTest.boot_thinNodeInAHerd…` |
| `broken-download-starts-over` | 18 | The node as it was, serving an outgrown pack. The script passed six times of six with it. | `StoredPacksTest.download_beginsJust…` |

`learned-name-displaces-a-working-address` stays, since its twin passed with the planted bug. `buffering-proxy-hides-a-healthy-cache` and `late-answer-keeps-follower-at-slow-node` have twins that fail, but stay to test the driver's sockets. [The review](reviews/following-as-a-machine.md) brought the table's last three scripts back.
