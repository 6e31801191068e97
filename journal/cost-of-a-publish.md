# What a publish costs

**Not solved.** Nodes save about as many entries a second as in release 0.1.0, which was 0.35 to 0.8 times as many as etcd. The aim was twice.

## Where 1.4 ms goes

The figure is for five nodes together, and every node does all of the work, so it is about 0.26 ms each. We expected a lack of batching, but commits
already share an fsync, which was under 2% of the CPU. These are the shares of one node's threads, by async-profiler over 5 s of
`fleetwarm lab herd publishes --nodes 3`, on a shared AMD EPYC machine at a load of 60.

| Thread | One entry at a time | Bursts of 32 |
| --- | --- | --- |
| The JIT compiler, which is still at work after 8 s of warm-up | 41% | 23% |
| RocksDB's compactions and flushes | 15% | 33% |
| Sockets, unsealing and hashing | 19% | 11% |
| The replica, over a third of it looking up new items twice | 12% | 19% |
| Writing the log and the memtable | 9% | 10% |

Keys are hashes, so every compaction rewrites values of 2 to 3 KB that never change.

## Blob files

Commit dca3fc9 writes values of 1 KiB and more once, to RocksDB's blob files, and looks each new item up once. These are saved entries a second on five nodes
with `--server-cores 0-7`, three alternating runs on an otherwise idle machine with 32 cores. Each pair of rows is one session.

| | One at a time | `--publishers 32 --burst 32` |
| --- | --- | --- |
| Release 0.1.0 | 5,074, 5,819, 5,754 | 7,746, 8,463, 8,320 |
| With incarnations and small compactions (a3ddb29) | 4,724, 5,935, 6,346 | 7,406, 7,631, 8,213 |
| The same, a little later | 4,922, 5,980, 5,921 | 8,100, 8,025, 7,938 |
| With blob files | 6,944, 5,988, 6,904 | 10,196, 11,040, 10,807 |

That is 35% more in bursts, and still half of etcd's earlier 20,500. It was taken out again: the scrubber reads only tables, and a blob file mixes builds, so
`retire` would not free its disk without rewriting the others. A file of values for each build would avoid both, but is a new format.
