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

`learned-name-displaces-a-working-address` stays, since its twin passed with the planted bug. `buffering-proxy-hides-a-healthy-cache` and `late-answer-keeps-follower-at-slow-node` have twins that fail, but stay to test the driver's sockets.
