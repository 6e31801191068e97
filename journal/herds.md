# Herds on one machine

Later figures are in [their own file](figures-of-the-nodes.md). All runs shared a machine whose load average was 30 to 150, so only large
differences mean anything, and the tables gained a column of server CPU time.

## What the runs found

**A dead node's clients all went to one neighbour.** Clients started at a random address and moved on to the next. With two neighbours
killed, the third node got 60% of the herd, and behind links of 1 Gbit/s the p99 was 10 to 22 s, against 0.7 to 1.8 s with none killed
(clients then started one after another). Each client now has its own random order, and a kill no longer shows.

**An outage was a storm.** A client asked all five nodes in every round: 124 to 129 requests each, over 10 s of outage and the nodes'
start. Now a round ends at two refusals, and it is 30 to 48. The first version asked only two nodes whatever they did, so two paused
nodes held a client for 3 s although the rest were back. Silence now still brings in further nodes.

**Followers cost by the request.** While a build publishes, each polled ten times a second. 20,000 of them had a p99 of 13.5 s and
78,930 failed polls. With polls spaced by the size of the crowd, up to 400 ms, it was 3.1 s and none. At 4,000 the median rose from 130 to
220 ms and the tail did not move. A cost: a node counts its crowd by the polls that it holds, so it undercounts a crowd that is spaced out.

**Looking up parts was most of a node's replica thread** (about 110 of 140 samples). Each entry names 67, and each lookup went through a
large set of composite keys. They now have a small set of their own. The noise hides what that gained.

## The lab misled me three times

- Clients were started one after another and timed from their own start, which hid the queue: a herd "took" 0.3 s where the links alone
  need 4.2 s. They now start behind a gate, and are timed from it.
- The capped link was a proxy with two threads a connection, inside the clients' process. Starved, it accepted too slowly for the
  clients' deadline of 3 s, and the herd took 26 to 53 s. In a process of its own it still collapsed once, at 47 connections a second for each
  link. On event loops it does not. The lesson holds for real servers: a first-come queue that is longer than the deadline, and that still
  pays for abandoned requests, never drains. A growing deadline would cure that, but would slow the recovery from a partition, and
  nodes did not show the problem.
- The starting design put etcd at 2.5 to 6.3 s for the herd, with the pack in 3,000 keys. In 25 large values it takes 0.9 s, under twice
  nginx's time. No server could be five times faster than that here, because the clients' copying is the limit.

## Publishing to all nodes, or to a majority first

A publish costs five requests. Sending it to three, and to the others only after a failure or 50-150 ms, should have saved 40%. Built in
commit `daa8ed3`, and removed:

| Saved a second, with etcd's in the same run | To all | To a majority first |
| --- | --- | --- |
| 256 publishers, one entry each | 1,699 (4,983) | 1,478 (3,437) |
| 32 publishers, bursts of 32 | 2,487 (6,131) | 2,433 (6,461) |

No gain that the noise lets through, and it adds a wait whenever a node pauses. The other two nodes must pull each entry instead, and
profiles show that pulling is costly already: a node that falls behind fetches from four peers at once, most likely the same entries.

The target of three times etcd is far off. Untried: one node forwards batches to the others, as etcd's leader does; pullers that do not
fetch what another is fetching; sendfile for packs; one download for the instances of a host. An unseeded deploy needs some tens of
thousands of publishes in all, so I spent the time on the herds.
