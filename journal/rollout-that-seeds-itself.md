# A rollout of 800 stock JVMs that seeds itself

## The question

When 800 stock JVMs with `--auto-seed` start over ten minutes, in two builds and three mixes, through a partition and an outage: how many of them seed, and how much less than plain `java` does a start lose?
The gate for a first release is half as much.

One machine cannot say. A seeder needs over two minutes at full load, so about 200 instances are busy at once, and the 1,000 that are alive take over 300 GB. The smallest cluster that can say
has 200 cores for the instances and five nodes of four.
