# Overload

## The problem

At 160ad050 overload fed itself. [The run on separate machines](the-cache-at-a-companys-size.md) showed it first, and model testers then made four cases of it on one machine:

| Fault | What followed |
| --- | --- |
| [Three disks hang](bugs/stalled-disks-pile-up-abandoned-polls.md) under 14,000 followers | Abandoned polls filled the heaps, and a majority died. |
| [All nodes restart](bugs/followers-keep-restarted-nodes-from-saving.md) under 6,000 | The peers could not reach each other for a minute or more. |
| [Two nodes pause](bugs/followers-storm-outlasts-a-pause.md) for 10 s under 7,500 | The reconnects went on for as long as the followers lived. |
| [None, beside 10,000 builds](bugs/new-release-stalls-feeds-among-many-builds.md) | A herd delayed its own feed by up to 34 s. |

An idle follower costs a node two small writes a second. One that misses a heartbeat costs up to five connections, each about ten times as dear. That work made the heartbeats late, so the fault was no longer needed.

The design had four bounds. A node keeps its one port. It must stand the clients of 160ad050 by itself. A follower still gets an entry within 2 s, and a start still waits 200 ms at most.

## The design

### A node serves in order of need

1. **Peers.** Their connections are on the peers' own event loop. On the replica's thread, clients' requests wait in a `Lane` that lets 16 stand before a peer's.
2. **The connections that it has,** and so heartbeats. Reads wait in lanes too, so that 32 stand before a channel's turn, and one hint or scrape. A late loop owes a connection one heartbeat at most. Heartbeats go by the clock.
3. **New connections that are urgent:** publishes, fetches, commands and probes. Starts have a line of their own, which the polls of a build join while it is being revoked.
4. **Other new connections,** the newest first.

The `Door` makes that order on one port. Its thread accepts a connection, reads its first kilobyte, and puts it in a line. An event loop takes 64 urgent callers, 64 starts and 16 others in one of its rounds. While the kernel's queue is long, the door does next to nothing but empty it, because a peer may stand in it. A caller that hangs up in a line is closed there, and never costs a pipeline, a decryption or an answer.

A waiting follower gets no refusal, on purpose. A client of 160ad050 that is refused comes back after 1.2 s. One that hears nothing waits for up to 12 s on the connection that it has. Silence also keeps the 2 s best, since the request is there when the node has time.

The door opens a short request to see what it is. A long one is known only by a header, which is not sealed. So each line has room of its own, and a caller that lies gains only a place in the other line.

### Every queue has a bound

`Admission` counts each request from its arrival to its answer, whether or not its caller is still there. That one count bounds every queue that a request can stand in, including those that are added later. Polls have a count of their own, so that they cannot keep out a publish. Past it the node says "busy", and names a delay.

A bound alone would leave a node full of dead requests. So those are also dropped:

| Queue | Its dead work is dropped |
| --- | --- |
| The kernel's, and the door's lines | At the door |
| Polls that wait for a view: of a beat, of boots, of a build that lags | By the `Lobby`, twice a second |
| A channel's polls | At its next turn, as before |
| Bids, censuses and confirmations before the replica | As they leave their lane |
| Reads | As they leave their lane, as before |
| Answers | They are not sealed for a closed connection. |

Publishes and reports are never dropped, as an instance that has just exited still means them. A reset connection used to give back its share of `BodyBudget` while its request was queued. It now keeps that until the answer.

### A client has one budget

The 2 s set a floor that no budget can go under. After an outage an entry may be saved at once, so a follower must try again within 1.6 s, and must try one node more than a minority. Backing off to 30 s, as a review proposed, would break the promise. So `Budget` governs only what lies above the floor:

- Each further node of a round takes a token, or three if the last node is silent.
- Hedges that have replaced a held poll take tokens too. A follower in debt sits out one lost heartbeat, and so waits 1.2 s in place of 0.8. With two dead nodes of five, it then has an entry after 1.4 s.
- A node that has named a delay is left alone for that long.

The publisher, bids, fetches and reports [draw on the same tokens](bugs/only-the-follower-had-a-budget.md).

So the nodes do most of the work, and the budget only keeps a crowd from moving without cause.

### No request walks all builds

`Shelf.loggedAfter` gives the builds that have changed. `Kinship` keeps its lists from that, for the nearest build and for inherited profiles, and so do a publish's stamps, [statuses, scrapes and retires](bugs/requests-walk-all-builds.md).

## What was tried

All runs were on one machine of 32 cores, beside other work that kept its load between 35 and 230. Each figure is of one run. The nodes' shares of a core were held by control groups.

**The restart,** with 6,000 clients of 160ad050 unless it says otherwise. Without followers the nodes saved again after 15 to 19 s.

| Nodes | Saved again after (s) |
| --- | --- |
| 160ad050 | 60 |
| A door that paces the loops, 16 connections a round | 44; 70 |
| It also empties the kernel's queue first, and reads once more to see a hang-up | 30 |
| The same, with the new clients | 26 |
| 64 a round from each line | 36 |

The first door was a wrong guess. We took pacing the loops to be enough. But on a fifth of a core the door got a sixth of the time, the loops a quarter, and the kernel's queue stayed at 2,000 to 4,000. The loops spent that time on callers that had gone, because Linux hands over a request's bytes before it tells of the reset. Once the door put its queue first, all 6,000 followers stood in its line, and the queue was empty.

A round can take 10 ms where threads wait for a core, and a failover brings a loop 900 followers. So we tried 64 a round. The pause below then left a storm that had not ended after 40 s, at 77%. Only urgent callers keep the 64.

**The pause,** with 7,500 followers. The case lowers the nodes' shares from round to round, until calm followers take over 80% of them.

| Clients | Door | The calm load, and when all was calm again after the pause | The case |
| --- | --- | --- | --- |
| 160ad050 | 16 a round | 61%: at once. 73%: 10 s. 81%: 20 s | Right |
| 160ad050 | 64 a round | 76% and 61%: 10 s. 77%: not in 40 s | Wrong |
| 160ad050 | As it is now | Six pauses at 64 to 79%: at once, four times 10 s, and 30 s | It found no calm load above 80%, and gave no verdict. |
| New | As it is now | 73% and 80%: at once | Right |

The last two runs shared their cores for some minutes. While two nodes were paused, the three others were over their shares. Old clients then made up to 15,000 connections a second, and new ones up to 4,300. An old client's fetch took up to 9 s, since it does not say that it is urgent. A new one's took under 1 s, and its feed once 2.4 s.

**The hung disks.** The nodes stayed under 350 MB, and were calm 10 s after the disks were back.

**The herd beside 10,000 builds.** The worst feed took 0.46 s.

**The simulation.** `OverloadTest` runs real followers, services and replicas on nodes with one simulated core. The door there is a model of the real one. A storm's end, in seconds after a pause of one node; of all three:

| The calm load | One queue | With a door |
| --- | --- | --- |
| 41% | Not in 120 | 0; 20 |
| 51% | Not in 120 | 0; 20 |
| 60% | Not in 120 | 10; 20 |
| 69% and 76% | Not calm before the pause | 10; 20 |

The followers were the new ones in both columns, so the budget alone does not end a storm. At 76%, after the pause of all three, the load was not calm again from 30 to 40 s. The test runs at 55%, where the control is calm too.

**Not built:**

- *A second port for peers.* It would change every installation's addresses and network policies.
- *Heartbeats from a late node, with a flag.* A client of 160ad050 would take them for good ones, and miss the 2 s.
- *Keeping the connections of nodes that refuse.* A follower would then hold five places in an outage, and fill the nodes.

## Three times the calm load

`faults/cluster/thrice-the-calm-load-stops-the-cache` gives nodes so little of one core that a load takes 60 to 85% of it. It triples the load for a minute, revokes two builds, pauses a minority for 10 s, and goes back. Each row is one run, on three cores of a machine whose load was 50 to 170. The first four rows had no pause, one `revoke`, and smaller herds and publishes.

| The calm load | Code | Worst save; fetch; start (s) | Each `revoke` (s) |
| --- | --- | --- | --- |
| 4,000 followers | Before | 1.3; 1.5; 1.5 | 8.9 |
| 40 starts a second | Before | 0.3; 0.3; 0.5 | 4.0 |
| 20 publishers, 0.4 MB a second | Before | 0.3; 0.5; 0.6 | 3.6 |
| 1,500 followed builds, of 4,500 | Before | 6.7; 3.3; 7.5 | **Failed** |
| The same | Indexes | 3.0; 2.8; **14.5** | **56**; 23 |
| The same | And a status by digits | 2.6; 2.8; **16.1** | **51**; **no confirmation** |
| The same | And notes read ahead, first heartbeats, and a revoked build's polls first | 2.0; 2.9; 8.8 | 9.2; 24 |
| 4,000 followers of 160ad050 | The same | 1.8; 1.7; 1.4 | 6.7; 14 |
| 100 starts a second | The same | 0.7; 3.2; 5.6 | 11; 9.6 |
| The same | And a line for starts, and polls out of step | 0.6; 2.2; 2.2 | 6.5; 9.2 |
| 12 publishers, 0.5 MB a second | The same | 0.2; 0.4; 0.4 | 2.6; 2.6 |
| 4,000 followers at five nodes | The same | 1.9; 1.2; 0.9 | 6.8; 8.2 |
| 1,500 followed builds, of 4,500 | The same | 2.8; 3.4; **16.1** | 11; 28 |

No node died, and the probe was calm within 10 s of each overload's end. The tool's times include its own start on two full cores.

What these runs do not show:

- **The clients had only two cores,** which they filled in most storms. With more they would press harder.
- **Three times the load is less than three times the work.** A third of a core compiles for minutes, and that counts in the calm load. The five nodes even served all 12,000 followers calmly in the end. Publishers send larger batches, and never reached the pacer's floor.

The case allows a start 10 s, and so failed beside many builds, until [the newest start went first](bugs/thrice-the-calm-load-stops-the-cache.md).

## Relapses

The first runs fell into a storm as soon as the nodes were limited, with no fault. We blamed [the first heartbeat](bugs/first-heartbeat-comes-late.md), fixed that, and the storm stayed. Its cause was that [all followers renewed their polls together](bugs/crowd-renews-its-polls-in-step.md). The simulation then showed both, once it watched for two minutes and not for ten seconds. After a pause of all three nodes, so many of the last nine stretches of 10 s had a follower that heard nothing for 2 s:

| The calm load | Neither fix | First heartbeats | Out of step | Both |
| --- | --- | --- | --- | --- |
| 62% | 5 | 0 | 0 | 0 |
| About 71% | 8 | 0 | 0 | 0 |
| About 78% | 8 | 4 | 6 | 0 |
| 85% and more | 9 | 8 | 9 | 8 |

Clients of 160ad050 get only the first fix.

**No gain:** passing over a channel's idle polls when another one is renewed. 10,000 followers took about 1% of a core either way.

## The earlier cases again

They need six or seven cores and had three, so they ran with fewer followers.

| Case | Load | Result |
| --- | --- | --- |
| The restart | 4,000 followers | Saved again after 29 s, and after 19 with none |
| The pause | 4,000 followers of 160ad050, at 83% | No probe was late, and the storm ended in 20 s. |
| The hung disks | 6,000 followers | No node died, and no probe was late 15 s later. |
| The herd beside 10,000 builds | 800 instances on two cores | No verdict: its control took 3.5 and 3.7 s, and 2.8 s before these changes. |

The hung disks had first run with 14,000 followers before these changes, at idle priority on a full machine. That run failed, as two nodes got 2% of a core after the disks were back.

## What it costs

**A start.** A new connection passes one more thread. In 3,000 alternating calls of `GET /live` on new connections, on four crowded cores, the median was 0.36 ms against 0.33 at 160ad050, and the p99 4.1 against 3.2. `record-misses-the-deadlines` had a start's delay at 48 ms in the median and 79 at worst, on both.

**A failover.** A follower in debt leaves a silent node 400 ms later, and a loop takes 16 followers a round. The machine was too crowded to resolve what that costs. In `failover-is-late-near-the-connection-limit`, at a load of about 60, the last follower had an entry after 2.2 s, and after 4.1 s at 160ad050. The herd's first answers took 1.5 s in the median against 1.1, while urgent callers still shared the 16. A quiet build's slowest save took 2.5 s against 0.3, for no known cause. On a quieter machine, the door as it is now gave 0.72 s to the last follower, 0.25 s to the herd's last first answer, and 0.14 s for that save. 160ad050 did not run beside it.

**An outage.** While all of five nodes are dead or refuse, a follower makes about 2.7 requests a second in place of 1.7. While all are silent, it makes at most 20 a minute in place of 25.

**The later changes.** Five nodes shared one core, and the code before and after took turns three times. The later build also has other work of the same day. Of 200 starts in four seconds, which nearly filled that core, the median had its pack after 239, 265 and 313 ms before, and 260, 279 and 261 ms after. With two nodes paused under 2,000 followers, a build's last follower had an entry after 1.29, 1.25 and 1.09 s before, and 1.32, 1.14 and 1.15 s after. Its median follower had it after 11 to 32 ms before, and 57 to 98 ms after, which is within one beat and was not traced.

## What no design can mend

- **One of three nodes is down, and another restarts.** The restarted node cannot tell its disk from an old one, which may lack an entry that only it and the missing node had. To answer polls would break the third promise for a fault that is within the model. Five nodes stand this.
- **Nodes of 0.6 do not slow their publishers.** A majority of them saves without any newer node.
- **[Nodes without CPU time](bugs/starved-nodes-answer-late.md)** meet no deadline.
- **Some publishes are refused under overload.** A queue with a bound must refuse, or stop reading. [Quiet seeders now pass](bugs/quiet-seeder-waits-behind-busy-ones.md), and the others wait for the delay that a node names.
- **A poll's answer has no bound of its own,** since it must bring all that was saved before. It is sent from files in segments, each of which the follower keeps as it comes, and side polls hear of a revocation meanwhile.

## What is left

1. **Pace the door by the heartbeats.** Above 80% of a node's time, recovery is still slow. So the 85% stay in the promise, and [the failover of busy nodes](bugs/failover-of-busy-nodes-is-late.md) stays open. It was not run again.
2. **The kernel's queue has no order.** At 1,400 connections a second on a fifth of a core, `/ready` sometimes still took over 2 s.
3. **Work that still grows.** A census and a scrape walk the followers, and each beat the followed builds. `revoke` of a name lists all builds, after it has saved the revocation.
4. **[A lost voter](bugs/open-retire-keeps-its-build-from-saving.md)** still blocks its build.
5. **Clients that are short of CPU time** are still late, [in a record](bugs/record-with-starved-clients-is-late.md) and [at a slow node](bugs/herd-stays-at-a-slow-node.md).
6. **The limits on separate machines** have [an entry of their own](the-cache-at-its-limits.md).
