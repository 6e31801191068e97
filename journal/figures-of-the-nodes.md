# Earlier figures of the nodes

As recorded in 0852d5b, which is "now" in the table. [The manual](../docs/runbook.md#sizing-a-cluster) has the rules for sizing that came of them.

`fleetwarm lab herd` loads five real nodes on eight cores of one machine, over loopback. Its build is synthetic: 3,000 entries of 3 KB of
code and 4,000 claims, in a pack of 3.3 MB. The machine is a 32-core AMD EPYC with OpenJDK 17, on a host that others share. Each figure is the
median and range of three runs, which alternated with release 0.1.0. The rivals are Debian 12's nginx and etcd, in the same runs.

| What, and the command | Now | 0.1.0 | Target |
| --- | --- | --- | --- |
| Nodes' CPU for 800 downloads, against nginx's; the first seven herds. `downloads` | 4.2x (2.8-4.4), or 1.9 s | 7.5x (6.3-7.7) | 1.5x: missed |
| The same, herds 29 to 35. `downloads --rounds 35` | 2.2x (2.1-2.3), or 0.8 s | Not timed | 1.5x: missed |
| The p99 of the first herds, ms | 281 (200-559) | 352 (346-534) | |
| Nodes' cores for 4,000 idle followers. `followers --routines 1000 --settle 40` | 0.44 (0.41-0.46) | 0.73 (0.71-0.92) | 0.2: missed |
| The same while 100 entries a second are published | 4.4 (4.3-4.4) | 4.3 (4.0-4.5) | |
| The slowest entry to reach one of them, s | 0.8 (0.7-0.9) | 0.7 (0.7-1.7) | 2 s: reached |
| The same for 200 real clients as two nodes die. `followers --real 200 --light 0 --kill 2 --routines 600` | 0.8 (0.7-2.6) | 0.4 (0.4-2.2) | 2 s: reached, but for a run that the host starved |
| Saved publishes a second, one entry each. `publishes --seconds 6` | 3,030 (3,010-3,420) | 4,030 (3,300-4,370) | |
| The same against five etcd members | 0.56x (0.42-0.77) | 0.77x (0.55-1.25) | 2x: missed |

The host was short of cores in all runs of the last two rows. A new node spends much of its CPU time in the JVM's compilers, which is why
later herds cost less. Five nodes without any follower take about 0.13 cores.

Two more figures are from a busy machine. A node's peak memory was 805 MB in one run under many loads at once, such as 600,000 routines and
2,000 stalled downloads in 400 cohorts. A node with 9.4 GiB and a cold page cache listened after 1.4 to 2.0 s, and was ready 5 s later.
[Packs on disk](packs-on-disk.md) describes both.
