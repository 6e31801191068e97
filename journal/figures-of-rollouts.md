# Earlier figures of rollouts on the small runtime

Figures for 800 real processes of full Lanternpay on 100 machines, and five nodes, at d9532e6. [The lab](../lab/README.md) defines the terms.

## Results

In these runs every answer, 15 billion in all, matched the stock JVM's, and no start failed. Two figures in a cell are two runs.

| 800 starts | At once, on a canary's pack | At once, unseeded | At once, on the pack that those made | Mixed, with a partition and an outage |
| --- | --- | --- | --- | --- |
| **Lost capacity, mean** | **2.9, 2.7 s** | **5.4, 4.5 s** | **2.7 s** | **7.5 s** |
| Nodes' CPU time, a start | 0.06, 0.03 s | 0.15, 0.10 s | 0.03 s | 0.97 s |
| Time to speed, median | 3.9, 3.9 s | 7.0, 5.5 s | 3.6 s | 9.1 s |
| The same, p99 | 10.3, 10.2 s | 12.9, 13.1 s | 10.0 s | 32.5 s |
| Steady speed, thousand requests a second | 187, 198 | 178, 181 | 187 | 187 |
| Compiles an instance; 7,300 cache-free | 18, 10 | 964, 424 | 18 | 1,649 |
| Publishes saved | 1,208, 20 | 43,733, 37,083 | 1,980 | 137,654 |
| Received by an instance | 2.2 MB | 8.9, 7.1 MB | 2.8 MB | 25 MB |
| Most resident memory: a node | 641 MB | 686 MB | 686 MB | 732 MB |
| The same: a new instance | 201 MB | 260 MB | 191 MB | 298 MB |

Cache-free, 64 instances of the mixed rollout lost 18.9 s and reached 168,000 requests a second. They ran earlier, on other
machines of the same kind.

**Each instance is judged by its own steady speed,** because cores of one machine differ and drift by up to 40%. That flatters the
unseeded herd, which after 18 s still ran 7% below the seeded one. Judged by the seeded herd's speed over their first 14 s, the two
unseeded runs lost 6.2 and 5.2 s, and the seeded ones 3.2 and 2.4 s.

| Target | Result, with the nodes' time |
| --- | --- |
| An unseeded herd within 1.5x of a seeded one, and 2x at the most | 1.9x and 1.6x, so 1.5x is **missed**. By the seeded herd's speed, 2.2x and 1.9x. |
| A start on a crowd's pack within 1.1x of one on a canary's | Met: 0.97x. |
| The mixed rollout loses 6x less than cache-free | **Missed**: 2.2x. |
| Seeded, with two nodes killed: p99 time to full speed within 1.5x of a lone start's median | **Not shown.** See below. |
| An instance under 256 MB | Met when seeded. **Missed** by the largest instances of the other runs. |

### The mixed rollout

Two builds and three mixes start over 40 s, unseeded, beside 200 running instances. A tenth are odd, a tenth load a late plugin, and
each has its own shard number. From 6 to 16 s two nodes and 39 of the machines are cut off from the rest. From 24 to 32 s all nodes are dead.

| Instances | Lost, mean |
| --- | --- |
| Started in the first 24 s, the partition included | 5.8 s |
| Started while all nodes were dead | 11.6 s |
| Started after that | 8.4 s |
| Of all those, the ones whose settings change every flow | 17 s |

### A seeded herd while two nodes die

![Capacity of 800 seeded starts while two nodes are killed](capacity.svg)

This run is of release 0.1.0, on 116 machines. The two nodes that had served the most boots were killed 0.6 s in, when each had sent
60 MB of the herd's packs. The herd lost 2.9 s a start, and cache-free twins 24.8 s. Lone starts ran on the same machines with the
same six busy neighbours, against healthy nodes. Both p99s of the time to 90% are mostly drift.

| Median / p99 | The herd | Lone starts |
| --- | --- | --- |
| Pack complete, after the client's start | 0.83 / 1.57 s | 0.39 / 0.56 s |
| Time to half of its steady speed | 2.0 / 4.5 s | 1.75 / 4.0 s |
| Time to 90% of it | 4.0 / 14.6 s | 3.2 / 14.3 s |

A canary saves each start of a herd about 2 s. Later starts gain nothing more from it.

## What the nodes needed

| For 1,000 instances | Measured |
| --- | --- |
| Nodes | Five. Three carried the seeded herd to the end. |
| Cores | Four a node. An unseeded herd costs each node about 20 CPU-seconds, and the mixed rollout 155. Nodes of two cores fall behind an unseeded herd of 112. |
| Network | A herd takes its bytes within seconds, so give nodes 10 Gbit/s. |
| Entries | A canary leaves about 7,000, and an unseeded herd 40,000. Retire old builds. |

[The manual](../docs/runbook.md#sizing-a-cluster) has rules for other sizes.

## Machines and commands

Commit d9532e6, on virtual machines of eight cores and 32 GB with OpenJDK 17. Each node had one to itself, and had served a canary and
a small herd before. Each other machine ran eight busy instances on its eight cores, with the harness. Machines differ in speed by up to a
factor of two, and their traffic went through tunnels that used their cores. Each ran these as [its share](../lab/README.md#a-rollout),
after one canary of build 1, and build 2 was retired before each unseeded run:

```
ROLL="fleetwarm lab rollout --instances 800 --shares 100 --share $I --cores 0-7 --cache $NODES --start-at $T"
$ROLL --streams 100 --seconds 14
$ROLL --streams 100 --builds 2 --seconds 18
$ROLL --streams 100 --builds 2 --seconds 14
$ROLL --streams 1 --running 200 --builds 1,2 --mixes retail,travel,gaming --odd-percent 10 --late-percent 10 --own-shards \
  --over 40 --seconds 45 --head-start 15
```
