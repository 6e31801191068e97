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
3. **New connections that are urgent:** starts, publishes, fetches, commands and probes.
4. **Other new connections,** the newest first.

The `Door` makes that order on one port. Its thread accepts a connection, reads its first kilobyte, and puts it in a line. An event loop takes 64 urgent callers and 16 others in one of its rounds. While the kernel's queue is long, the door does next to nothing but empty it, because a peer may stand in it. A caller that hangs up in a line is closed there, and never costs a pipeline, a decryption or an answer.

A waiting follower gets no refusal, on purpose. A client of 160ad050 that is refused comes back after 1.2 s. One that hears nothing waits for up to 12 s on the connection that it has. Silence also keeps the 2 s best, since the request is there when the node has time.

The header that marks a request as urgent is not sealed. So each line has room of its own, and a caller that lies gains only a place in the other line.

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

### A follower has one budget

The 2 s set a floor that no budget can go under. After an outage an entry may be saved at once, so a follower must try again within 1.6 s, and must try one node more than a minority. Backing off to 30 s, as a review proposed, would break the promise. So `Budget` governs only what lies above the floor:

- Each further node of a round takes a token, or three if the last node is silent.
- Hedges that have replaced a held poll take tokens too. A follower in debt sits out one lost heartbeat, and so waits 1.2 s in place of 0.8. With two dead nodes of five, it then has an entry after 1.4 s.
- A node that has named a delay is left alone for that long.

So the nodes do most of the work, and the budget only keeps a crowd from moving without cause.

### No request walks all builds

`Shelf.loggedAfter` gives the builds that have changed. `Kinship` keeps its lists from that, for the nearest build and for inherited profiles, and so do a publish's stamps.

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

## What it costs

**A start.** A new connection passes one more thread. In 3,000 alternating calls of `GET /live` on new connections, on four crowded cores, the median was 0.36 ms against 0.33 at 160ad050, and the p99 4.1 against 3.2. `record-misses-the-deadlines` had a start's delay at 48 ms in the median and 79 at worst, on both.

**A failover.** A follower in debt leaves a silent node 400 ms later, and a loop takes 16 followers a round. The machine was too crowded to resolve what that costs. In `failover-is-late-near-the-connection-limit`, at a load of about 60, the last follower had an entry after 2.2 s, and after 4.1 s at 160ad050. The herd's first answers took 1.5 s in the median against 1.1, while urgent callers still shared the 16. A quiet build's slowest save took 2.5 s against 0.3, for no known cause. On a quieter machine, the door as it is now gave 0.72 s to the last follower, 0.25 s to the herd's last first answer, and 0.14 s for that save. 160ad050 did not run beside it.

**An outage.** While all of five nodes are dead or refuse, a follower makes about 2.7 requests a second in place of 1.7. While all are silent, it makes at most 20 a minute in place of 25.

**Old clients' fetches, starts and commands** wait among the followers while a storm lasts.

## What is left

1. **Spread the heartbeats over the beats.** All go out in one burst, which takes 0.3 s at three quarters of a core. A new poll's first heartbeat can then be late, which probably caused the relapse at 76%.
2. **Pace the door by the heartbeats.** It lets 16 in for each round of a loop, even while late heartbeats drive out the followers that the node has. With old clients above three quarters of a node's time, recovery is therefore slow and has little margin.
3. **One budget for the whole client.** It covers the follower and its side polls. The publisher, the candidacy and fetches still back off by themselves, and only a race heeds a named delay.
4. **A revoked build's instances** still poll about once a second, now with jitter. Their confirmation should hold for as long as their long poll does.
5. **Work that still grows.** A status, a scrape and a retire's pins walk all builds, and a status and a census all followers. A turn walks its channel's held polls, up to ten times a second. The replica's thread still sorts each beat's polls into channels.
6. **`Usage.touch`** can read the store on an event loop, for a build that the node has not seen used.
7. **Positions in the middle of an answer,** so that a broken download can go on at any node.
8. **The limits on separate machines.** Nothing here ran at three times a calm load, on more than one machine, or with over 14,000 followers. The manual's advice on sizing still rests on the earlier run.
