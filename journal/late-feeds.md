# Why the feeds of 50 seeded builds were late

## The problem

Under [a company's load](a-companys-load.md) an entry took up to 5.3 s from its save to its last follower, where 2 s are promised. We suspected the compactions, which used the most CPU, and the feed's sending every variant. Both guesses were wrong.

## How it was found

Nodes now time each step between a publish and its followers, as `fleetwarm_node_step_seconds`. `lab herd company` prints those steps, the lag of its own threads, and where the latest hundredth of the entries spent their time.

One step stood out: `pull`, in which a poll waits for entries that a majority's logs name and its node lacks. It did so even on four cores at a seventh of the rate, so the number of builds mattered, and not the bytes.

A publisher stops at a majority, so the slower nodes miss parcels of every build. A puller copied one build at a time, for three round trips and a commit. On a busy node that is about 70 ms, and 50 builds in turn take seconds.

## Options

| Design | Result |
| --- | --- |
| Publishers wait for every node | Not built. A slow node would set the pace, and one that returns must pull anyway. |
| No commit between batches | Not built. A commit is only a quarter of the wait. |
| Several calls to a peer at once | Not built. Retries and the judgement of a late peer rest on one call at a time. |
| One batch for many builds (chosen) | A new message wraps the old ones. A peer is first asked whether it knows that, by a message which earlier releases answer harmlessly. |

One run each, of `lab herd company --followers 32000 --whole 52 --routines 7100 --seconds 36 --server-cores 12-31` on 32 cores, with a profiler on one node:

| | Before | After |
| --- | --- | --- |
| `pull`, mean | 0.60 s | 0.09 s |
| From saved to the last follower: p50, p99, worst | 0.53, 2.5 and 3.4 s | 0.33, 0.81 and 1.6 s |
| The latest hundredth: at the node; failing over | 2.5 s; 0.03 s | 0.74 s; 0.19 s |
| A wiped node | 14.1 s a GB | 12.3 s a GB |
| `status` | 1.5 s | 1.1 s |

`status` gained by another change: it had sought each of twelve kinds of note in each build, and one look now rules out all that are absent.

The second column also has a change to the lab. Its light followers had chosen any node after a failure, dead ones again too. They now go round a ring, as real ones do. On four cores, the batches alone took `pull` from 0.92 to 0.17 s,
but the worst entry only from 4.5 to 3.4 s, and the latest hundredth then spent 2 s failing over. That run was not repeated with the ring. Light followers still never ask a second node while theirs is silent.

## Pullers in step

Pullers begin at random places of a large build, but once two met they asked for the same entries from then on. They now pass over what another has under way, unless too little else is left.
A wiped node read 248 MB for one build of 120, and now reads 128.

## Unbuilt packs

| Change | 50 packs at five nodes | 12 packs at one node of two cores |
| --- | --- | --- |
| None | 7.3 s | |
| A node gives up a pack that nobody reads, if others wait | 6.9 s | 6.9 s |
| Also, a first pack for a few readers goes uncompressed while others wait | See below | 4.1 s |

The first gains hardly more than the noise. The nodes then finished 53 packs for 50, and deflate was half of their presses' time. A pack that went uncompressed is over twice as large, and is built again once the press is free.
A faster deflate would avoid both costs, but the only binding of libdeflate that we found is at its first release.

## Three runs at f6fcf61b

The same command, with no profiler, on a busier host. The first column ran first, on the code from before these changes.

| | Before | 1 | 2 | 3 | Gate |
| --- | --- | --- | --- | --- | --- |
| From saved to the last follower: p99 | 2.8 s | 1.1 | 2.6 | 0.9 | |
| The worst | 4.3 s | 1.5 | **3.3** | 1.7 | 2 |
| `pull`, mean | 0.63 s | 0.09 | 0.17 | 0.09 | |
| The latest hundredth: failing over; at the node | 0.45; 2.6 s | 0.09; 1.1 | 1.2; 1.6 | 0.37; 0.64 | |
| The slowest fetch | 1.1 s | 0.9 | 1.2 | 0.6 | 2 |
| 50 unbuilt packs | 8.3 s | **5.9** | **5.1** | **5.1** | 5 |
| A wiped node, for a GB | 16.1 s | 15.0 | **15.6** | 13.6 | 15 |
| `status` | 1.7 s | 1.3 | 1.2 | 1.2 | 2 |
| The cores' wait for their host | 47 s | 28 | 63 | 1 | |

So a second cause is left. In the run that missed, no step of a node took over a second, and the late entries were those of followers who had lost their node.
We suspect the accepting of their connections. About 4,300 come to each survivor at once, and it takes 16 in each round of a thread that also reads publishes.

A trial took 256. With three nodes, one death and 9,000 followers, all on four busy cores, the worst entry took 2.7 and 2.6 s with it, and 2.2 and 2.4 s without. It was left out. Nor did [a thread of its own for accepting](bugs/failover-of-busy-nodes-is-late.md) help.
