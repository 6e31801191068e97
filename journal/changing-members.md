# Changing the members

## The problem

A cluster kept the members that founded it. Another size or another name meant a new cluster, and a new `--cache` for every service.
The store is [leaderless](leaderless-store.md) because entries need no order. A list of members does need one, and it must survive what entries do: wiped disks, old disks and twins.

## Options

Only the last was built. The others were ruled out by reasoning.

| Design | Why not |
| --- | --- |
| A second group, and draining the first | A majority would no longer be one of all nodes, and every read, pin and retire would go to two groups. |
| Seal the old members, and hand over to any new ones | Nothing is saved between the seal and the hand-over. An old member that restarts then must be confirmed again among members who have left. |
| Joint majorities of the old and the new list | Every count, in nodes and clients, would have two lists. Released clients could not do that. |
| One member at a time (chosen) | Any two majorities of neighbouring lists meet, so the rules for reads, publishes and recovery stay as they are. The price is that clusters pass through four and six members. |

## The design, and why it is safe

Each list is a *generation*. A node goes on to a later one at one instant, once that is on its disk. Nodes of different generations tell each other nothing but the later list.
A receipt names the cluster's id plus the generation. So every client, released ones too, counts a majority within one generation, and no format of a publish has changed.

1. **One list for each generation.** A tool runs Paxos, with the cache as its memory. It saves a ballot, reads all ballots, saves a proposal, and reads again. That needs only that a read sees what was saved before it.
   Ballots are entries of a hidden build, so no new rule guards them against lost disks. This is the idea of Gafni and Lamport's Disk Paxos, which we know from memory and did not open.
2. **At most two generations are alive.** A node takes a ballot only once it has pulled everything from a confirmed majority of its own generation. That majority meets each one of the generation before, so it has all that will ever be saved there.
   When the next list is chosen, a majority of this one therefore has every older entry, and no majority of the older list is left.
3. **Those two see each other.** Their majorities meet. Members keep their seats, so [incarnations](incarnations.md) mean the same in both.

A new node first copies the entries as a *guest*, which counts for nothing. A removed node is a guest again, and so can still tell clients where the members are.
All holds and votes of a retire are of one generation, and a new member takes over votes as a wiped one does.

### A dead member of three

Adding D to A, B and a dead C gives four members. D would need all three others to confirm it, so the cluster would stop.

Letting any member of four be confirmed by two looks right, as two of the three others meet every majority of four. It is wrong. Say that D is removed, and only A and B know. A is then wiped, and C and D confirm it in the old list. Those three are a false majority.
So only the very process that was invited may do with two. The list names that process, and it has never had anything to forget.

Removing C first would leave two members, where an entry of A and C has one copy. So a cluster never goes below three.

## Clients

An answer's head has the generation. No key vouches for that, so it only makes the client ask, and the answer to that is sealed. An instance asks after its pack and its first poll, or after a failure.
A client that was given as many addresses as an unchanged cluster has members asks nothing.

We first took the members' names as they are. But the chart's nodes call themselves `fleetwarm-0.fleetwarm`, which no other namespace resolves, and released folders hold such names. So a client adds the domain by which its own address is longer.

## What the simulation found

`ChangingSchedule` has seven machines, of which three or five found the cluster. Tools compete, die and are replayed, and three in ten skip the checks for a healthy cluster. Publishers keep old lists, and removed nodes run on. All faults of the older schedules apply.
A schedule passes through about ten generations. Three planted bugs are caught by seed 0 or 1: counting across generations, overlooking other ballots, and adding two members at once.

The last run passed 8,000 schedules, with 77,465 generations, 689,850 saved entries and 44,281 lost disks, old disks and twins.
No run has lost an entry or given a wrong read. In earlier ones these stalled a cluster, or tripped a check:

| Schedules | Cause | Remedy |
| --- | --- | --- |
| 5 of 6,000 | A guest had met a short-lived process that no member had. When it joined, it told of that incarnation, and so put a healthy member in doubt. | Guests keep no incarnations. |
| 2 of 5,000 | A new member counted as one that had lost data. Two of them and one wiped disk looked like a lost majority. | It is in doubt instead. |
| 14 of 6,000 | After that fix, a node could be confirmed while its removal was on the way to its disk, and then named no cluster. | It is a member until that is durable. |
| 1 of 500 | The simulated tool added a node that was never invited, beside a wiped one. Two blank nodes of four cannot join. | None in the nodes: letting them join would let two stale members revive an old list. The real tool always invites, and now the simulated one does. |

The simulation missed one bug that the first test on real nodes found. A status looked a peer's name up by its seat in a list without gaps, and stopped the node.

## What it costs

All processes shared three cores of a busy machine, over loopback. One publisher, which was given one address, saved an entry of 4 kB after each pause of 5 ms. Each row has three runs.

| | The command, with its JVM's start, s | Median publish, ms | Slowest publish, ms |
| --- | --- | --- | --- |
| No change | | 8.2, 5.7, 5.3 | 26, 32, 19 |
| Three to five | 3.1, 3.4, 3.7 | 9.6, 9.0, 7.2 | 135, 118, 59 |
| Five to three | 2.1, 2.0, 2.3 | 12.3, 7.7, 9.5 | 90, 62, 32 |

All 3,525 entries were fetched afterwards. No change has been timed on a large store or across regions.

In twelve alternating pairs of real starts with a tiny pack, `pack_fetch_ms` was 41 (33 to 75) with one address of three, and 43 (31 to 101) with all.

## What remains

- An earlier list [can come back](../docs/guarantees.md#outside-the-promises) if most of it is on lost and old disks and cut off. No message tells that from a restart of the earlier cluster.
- A proposal that was saved must be finished before any other. If it adds a node that has since gone while another member is dead, one of the two must be started first.
- A member that is down cannot be asked for its release. If it comes back as an old one, it stays out until it is upgraded.
- A first start needs one of its own addresses to answer. What it learns is not kept for the next.

## A founder whose list is ahead

The chart gives a new pod the longer `--peers` before any member is added. A founder that had lost its disk then ignored all others until the first addition, for 63 s in one run.
Greetings have only a digest of the list, and earlier releases can read no more. So a blank node tries each shorter list that has its own name, of which there are 63 at most. If a majority of such a list say that they founded a cluster with it, it goes on as if it had been given that list.
A third of the simulated schedules now give the founders all seven names.

## Late answers during a change (open)

The fault `new_members` misses the 2 s with five nodes. In each example that the record prints, the rig's proxies were behind for most of the wait. They share one thread, so we counted what they carry, with everything on four cores.

- Their CPU time follows the new connections, and not the bytes. Those rise from about 140 a second to 330 once the members have changed. Each new connection of a peer seems to cost them about 20 ms, and newcomers make dozens at once.
- On four cores the 2 s are also missed before the fault begins.
- We guessed that the connections are new clients asking for the members. [A patch](patches/late-inquiry.patch) that puts that off for 2 s did not lessen them, and its run was worse: 12.9 s against 8.1. It was left out.

A request that is slow for 100 ms goes to a second node, and the loser's connection is closed. So slow proxies probably cause more connections. That is not proven.
