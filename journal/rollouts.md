# A thousand instances on separate machines

[Another file](figures-of-rollouts.md) has the figures and the machines. This is the order in which things gave way, with every large run.

## Full speed is not one number on virtual machines

In the rehearsal, 19 of 112 instances and 4 of their 112 cache-free twins never reached full speed. Over their last 5 s
twins ran at 68 to 140% of their own machine's mean. One such instance makes the mean and the p99 infinite.

The report's "while timed" column stays finite, but credits an instance for running above 100%: it made the seeded run 16.5x,
which is flattery. So the report now also judges each instance by its own steady speed (7.7x), and shows how that speed
compares with the twins', since slow code would otherwise look like a quick start. Drift within a run still reads as a
late start: lone starts have a median of 3.2 s and a p99 of 14.3 s. The p99 target needs quieter machines.

## The seeded herd

It worked first time. The herd and the two deaths together doubled the median download, to 0.83 s, and 47 of 800 instances compiled more than
100 routines before their pack was in. Turns kept what they published from mattering: 8,151 entries in all.

## Fetches of variants filled the links

The first unseeded run lost 4.2x less than cache-free, with 87 compiles a routine. Nodes sent 6.8 GB, of which followers
needed 3 GB. The rest was about 25,000 fetches of variants, each with all of its parts, for routines whose entries were waiting or
had been discarded. The feed leaves no variant out, so they could bring nothing. Instances now ask only about routines
that came in the pack, and nodes sent 2.8 GB.

I expected capacity to follow, and it did not: 4.0x, and 131 compiles. In that run the 200 running instances were unseeded
too, since their fingerprint had changed. It is the one in the docs, as the later code.

What is left of a start's 6 s: about 1.5 s before the first requests are answered, 0.8 s of compiling and the host's warm-up of the
optimizer, and interpreting until rare flows have had four calls.

## Two builds and three cohorts killed every node

In the first mixed run, two nodes ran out of heap within 5 s of the partition's end, and the other three within 12 s of
their restart after the outage. Every answer was right, and the restarted nodes held 99,598 entries for 99,104 saved, but
the cache was gone for the rest of the run: 2.4x.

A node's budget for packs took a feed's tables as twice its compressed bytes. But a feed's table of 54,000 claims takes
about 10 MB (worked out from object sizes) however little has been sent, and followers that change nodes make up to four feeds for each of six
channels. The logs also show JDK 17 giving up on allocations while a deflater blocked collection. Commit 58c226b packs the
claims into one array, counts the tables' real size, retries such allocations, and raises the heap from 384 to 512 MB. I
made all four changes together, so I cannot say which would have been enough.

The same plan and faults then ran twice, on 100 machines instead of 116, and no node died. In the first of the two, one
machine was 1.2 s late for the start and launched nothing; the other 990 instances saved 111,481 entries and each node held
111,481. The second is in the docs.

## Still open

- A node reached 1,038 MB in the mixed run, and one instance 699 MB. Each fetch of variants gets a catalog of its own, which
  the instance keeps; that is the suspect.
- A herd that boots from a crowd's pack still made nodes send 6 GB for 2.3 GB of packs. A fetch should leave out the
  parts that the instance has.
- Over the ten-minute rollout the nodes used 877 CPU-seconds, a fifth of all that was lost, though little was published
  after the first minute. Idle followers poll twice a second.
- Followers that leave a slow node stay away: in one run a node sent 91 MB and another 983.

## How a rollout is run and counted

1. With `--seeded`, one canary of each build and mix runs.
2. The `--running` instances start, and are busy for `--head-start` seconds.
3. The new instances start, at once or `--over` a period. Each is busy and timed for `--seconds`, which must be longer than
   it needs to reach full speed. In an unseeded rollout that is up to a whole cache-free warm-up.
4. An instance whose turn is over lives on with about 100 requests a second. It follows the cache, and its answers are
   checked, but its core goes to a later instance.
5. When all have ended, cache-free twins of the first new instances run on the same cores, as many as were busy at once.
   They give the baseline and the full speed.

Instances get all cores but an eighth (`--cores`). In a rollout at once they may share cores: their twins then share them
alike, and the report says so. A rollout over a period needs a core for each instance that is busy. Where each has one, its run is [corrected for drift](timing-the-stock-jvm.md). The harness and its own
nodes share the other cores; leave five nodes three or more, or they hold up both the packs and the harness.

| Figure in the report | How it is counted |
| --- | --- |
| Core-seconds lost | Each start's lost capacity, divided by the instances on its core, over new instances and canaries, plus the nodes' CPU time. |
| The same, "while timed" | All that each instance failed to serve during its turn. It stays finite when one never reaches full speed. |
| By its own steady speed | Time and loss with the instance's own speed at the end of its run in place of full speed. For virtual machines whose cores differ or drift by more than 10%. The mean of that speed is shown as a share of full speed. |
| Compiles of each routine | All compiles of new instances and canaries, for each build, divided by those of one cache-free instance. |

`rollout java` takes the same options, but for `--own-shards`, and those of `bench java` for the JVM. Canaries are seeders that run until
`await` is content. With `--seeders N`, the first N new instances of each build and mix seed while they serve, so `--seconds` must cover a
plain start. All other instances get a reader's key.

Each seeder lists its saved publishes in a file (`-Dfleetwarm.receipts=FILE`). When its instances have ended, each share fetches every one by
name. One that is absent fails the rollout, and so does a cache that cannot answer for 90 s: end your faults before the last instance's turn does.

Instances are dealt to the shares in turn, share 0 runs the canaries, and each share is judged by the full speed of its own machine.
