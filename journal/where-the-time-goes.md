# Where the time of a rollout goes

## The question

When 800 instances start over ten minutes with `--auto-seed`, through a partition and an outage, which phases and which threads take the time, how far is that from what the hardware allows, and why are the last ones last?

One machine cannot say. About 220 instances are busy at once, each on a core of its own, and the 1,100 that are alive take over 300 GB. The smallest cluster that can say has 224 cores for them, five nodes of four cores, and a recorder.
A herd of 800 at once needs 800 cores, for a few minutes.
Two herds are its hard cases: a seeded one while the two busiest nodes lose power, and one that meets an empty cache.
