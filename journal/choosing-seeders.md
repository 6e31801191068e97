# Choosing seeders

**Problem.** Each release needed a seeder step, and stayed cold without one. With `--auto-seed` all instances have one command, so something must pick two or three of 800
that start at once, while nodes are slow, without making a start wait. The small runtime's lottery let 32 instances compile each routine 21 times, because each
drew its lot before it knew of the others.

There has been [one place in place of two](sharing-the-hot-list.md) since this was written.

## Who decides

| Option | Verdict |
| --- | --- |
| A lottery by the crowd's size | The crowd is unknown in just the moment that matters. Not built. |
| Each candidate saves a note, and the lowest win | 800 synced writes on every node, which all followers then download. Not built. |
| A place needs a majority of grants | A herd splits the votes, and needs rounds of retries. It buys an exactness that nobody needs. Not built. |
| Each node gives one place | Five seeders in every herd of a five-node cluster. Not built. |
| The first node in a ring gives two places, and each later one steps in after 10 s more of vacancy | Chosen. |

A node skips those before it that it does not hear, so a dead one costs no wait. The delay is for a node that its peers hear and instances do not. Seeders tell every node
that they hold a place, each 3 s, for a lease of 15 s. Nodes never talk about places, and store only [the round](#what-outlasts-a-node). An instance asks one node first, so a start of a seeded build costs one request.

`ElectionTest` runs the real state machines of both sides with 800 askers and five nodes. With 100 seeds for each row:

| Network | Seeders |
| --- | --- |
| Quick | 2, within a second |
| Each message takes up to 2.5 s, and a fifth are lost | 2 or 3 |
| Every answer comes too late | None; 2 or 3 once the nodes recover |
| The first two nodes are dead | 2, within 3 s |
| Only its peers reach the first node | 2 |
| The nodes restart in turn | 2 |

800 real candidacies in one process, started at once against five real nodes, gave two seeders. Sixty real JVMs that started at once on three cores, beside five nodes of which one was always frozen for 1.5 s in turn, gave three seeders (one run).

## Turning into a seeder

The role is known only after the JVM has started. An instance that waited for it would wait for the cache. So it starts as a receiver, and when it is chosen it deoptimizes all shared code, as
for [a revocation](revoking.md), reads its files again for the seeder's list of them, and starts the seeder's hooks. One path serves a fresh start and a running instance that replaces a dead seeder.

The seeder sets its thresholds at run time. But the JVM fixes the width of profiles and `UseAVX` as it starts, so every `--auto-seed` start carries `conf/profile.options` and `conf/seeder.options`.
It also notes where its classes come from, until it hears that it will not seed. What that costs one that is not chosen, on payments with one core and the serial collector, in CPU seconds for fixed work
with equal answers, on a busy shared machine:

| Start | Without | With `--auto-seed` | Peak memory |
| --- | --- | --- | --- |
| Warm, 40,000 requests, six runs | 8.4 (7.3 to 10.5) | 8.1 (7.4 to 8.8) | 307 and 313 MB |
| With no entries, 160,000 requests, three runs | 54.1 (50.9 to 54.9) | 53.9 (51.4 to 61.1) | 311 and 319 MB |

The options were then `TypeProfileLevel=222`, `TypeProfileWidth=8` and `UseAVX=2`. So the memory is 2% more, and any cost in time is below this noise of about a tenth. A service that lives on AVX-512 was not measured, and loses it in its own compiles too.

## When a build lacks code

| Option | Verdict |
| --- | --- |
| Always keep two seeders | The simplest, but each rollback and each scaling would pay two cold starts. |
| Only while the cohort has no entry | A seeder that dies after its first entry would leave the build cold for good. |
| Until a seeder says that it is done, and again when instances report a lack | Chosen. |

[`await` could not guess](evidence-for-await.md) when a seeder has had its traffic, and this guesses too: hardly any new method of the service's for a while, in which the process used 3 s of CPU.
But here a wrong guess passes no gate. The seeder goes on publishing, and a lack brings new ones. On one core under full load, payments was done after 174 s, with 6,625 entries.

A lack is the service's methods that run the JVM's own C2 code and have no entry now. Counting compiles would not do, since instances are ahead of their seeder in every first rollout.
A seeder that is done tells its own lack, which is what cannot be shared, and reports must pass one and a half times that.

If seeding crashed the JVM, replacing each seeder at once would kill the fleet one by one. With the pauses after the fourth loss, that costs at most 14 instances in half an hour in the simulation.

## Dividing the work

I took it that a few seeders too many do no harm. In [the first rollout of 800](rollout-that-seeds-itself.md) each of 25 published all its 6,600 entries, and the feed of those overloaded the nodes.

| Option | Verdict |
| --- | --- |
| A seeder that was replaced stops when it is back | It is a minute ahead of its replacement, so this would delay the code. Not built. |
| One seeder publishes, and the other stands by | The standby's code is needed just when nobody can tell it so. Not built. |
| Each leaves out what it has seen in the feed | Chosen. Hot code is left out only for its own cohort's, and only for what came since the seeder's pack, so that a later round can improve it. |

Three seeders of payments in two cohorts, started together on one core each, had compiled 13,226 entries after 270 s, and published 6,841 (one run). They then still all compiled everything. Now a sweep for lukewarm code also passes over what others have published.

The extra seeders of that rollout had two causes. Ten had been running, and took the places of seeders that were cut off, or whose words lay in a busy node's queue. A seeder's word now passes no queue.
Three came after the outage: one seeder of a cohort was done, its twin still said that it was seeding, and the restarted nodes took the round for open. Nodes now tell such a twin to say no more.

## Wrong guesses

- I thought that a restarted node would learn of the seeders in time. In the simulation it gave both places away again before their next word. It now takes no question for 5 s after a start, an outage or a freeze, unless it has never had a build.
- I judged progress by all entries. The agent's own work keeps making the JDK's methods hot, so a small service took about three minutes to look done.
- I first let each seeder's state decide whether the build is done. Then of two batch jobs the slower one would bring in a third, and so on for ever. One seeder that is done now ends the round.

## A seeder that was lost during a restart

[The record of requests](reviews/record-of-0cb3b017.md) twice left a place vacant for over two minutes. A restarted node heard of the round from the one seeder that was left, and had never known of the other. So it saw no loss, and kept the place for a start that did not come.
Such a node now gives the place to a running instance too. In a round that a lack has called for, that can cost one running instance its warmth.

## What outlasts a node

Model testers restarted the nodes, which then forgot whether a seeder had finished. These options were weighed by reading, and only the last was built.

| Option | Why not |
| --- | --- |
| Each node keeps a note on its own disk | A node that was down when the seeder finished would keep the round open for good, and a replaced one would know nothing. |
| The seeder writes a note | Seeders of earlier releases would not, and a dead one cannot tell of its death. |
| A node [stamps](order-of-builds.md) the build with one number that only grows | Chosen. Nodes that write the same number write the same entry, and the highest counts. |

Code with no stamp still counts as finished, unless its named seeders say otherwise. Earlier releases stored such builds, and a seeder with `--seed` and no name tells nothing.

The number also counts the seeders that died without a word and were replaced. At ten, no more are replaced, since the hourly pause alone would let seeding kill instances for ever. Seeders that give their places back do not count, as a service that often scales to zero has many of those.
