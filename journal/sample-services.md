# The shape of Lanternpay

**Problem.** The service must have 3,000 hot routines with a mean of 4,000 claims each, over 50,000 facts, none of them
padding, and its pack must fit in 5 MB. So nearly all of a routine's claims must come from code that folds away.

**Chosen.** A flow consults 32 to 46 of 492 policies. A policy is thirteen small methods that sum 108 settings, so every
setting is in the answer. What is left after folding is a few operations for each policy, chosen at random from 20 ways to
apply one, so that no two flows are alike. I built only this design. Its first run gave:

| | Wanted | Measured (`fleetwarm lab bench`) |
| --- | --- | --- |
| Claims of installed entries | 12 million | 12.9 million |
| Distinct claims | 50,000 | 54,300 |
| Pack | 5 MB | 3.0 MB |
| Routines discarded by the late plugin and the flag | 1,000 | 1,225 |

**Choices against flattery.**
- Field names are drawn from 1,440 combinations of words, not repeated in every policy, so claims do not compress to nothing.
- A flow's policies are a random set in random order. No two flows share a long run of claims.
- Classes keep javac's line numbers, and the jar is deflated: 16 MB to read and fingerprint at every start.
- The second build differs in a literal, not a setting, so only the fingerprint can keep the builds apart.
- The decision to decline is in the core. In each flow it would be a branch that a short profile misses. The one rare branch
  that flows do have (1 payment in 2,000) leads to policies that a young process has not initialized.

**What flatters us all the same.** Real services do not spend nearly all their interpreted time on arithmetic over settings. The
interpreter serves about 2,200 requests a second and optimized code about 200,000, which makes a cold start dear. The stock
JVM does not inline that deep, and is several times slower in its steady state. Ratios from Lanternpay say what the cache
does for a service with that many claims, and no more. That is why there are two other services:

| First runs, full size, on a loaded machine | Lost cache-free | Lost warm |
| --- | --- | --- |
| Tidegauge: real computation, 9 claims a routine, nothing shared | 4.5 s | 1.8 and 2.5 s |
| Marketstall: 300 plugins in each instance's own order, and flag flips | 7.1 s | 6.9 and 17.2 s |

Marketstall gained nothing. Its warm instance rejected 9,500 entries and still compiled 9,900 routines, because the canary's
variants fit the canary's order of plugins.

**Wrong guess.** I expected 40 to 60 µs for an interpreted request. `java -Xint` itself needs 236 µs.

## The services as built

Pick one with `--service` and `--size small|medium|full`. The hand-written cores are in `lab/src/main/resources/guests`,
and a seeded generator grows each to size.

| Service | Hot routines (small, medium, full) | Shape |
| --- | --- | --- |
| `lanternpay` | 100, 1,000, 3,000 payment flows | A flow consults about 39 of 492 shared policies, each worked out from 108 settings. The policies' own methods are compiled too. |
| `tidegauge` | 50, 500, 3,000 sensors | Three to five loops over 32 samples, with about ten settings that no other routine reads. |
| `marketstall` | 50, 500, 3,000 shops | Hooks and promotion flags. A plugin loads every 5,000 requests until each hook has one, and a flag flips every 4,000 for good. |

Full Lanternpay is 1,589 classes and 16 MB of class files. Its routines make 12.9 million claims about 54,000 facts.

| Variation | In Lanternpay |
| --- | --- |
| Two builds | They differ in one byte: a literal that every flow inlines, so no claim tells them apart. |
| Three mixes | `retail`, `travel` and `gaming` rank the flows differently (Zipf, exponent 0.8), with their own amounts, channels and currencies. The least popular flow gets 1 request in 12,000. |
| Rare paths | One payment in 2,000 goes to one of 82 review policies. One request in 5,000 is malformed. |
| Late changes | After 300,000 requests a gateway plugin loads, which breaks a claim of a third of the flows, and a flag flips. |
| Shard number | `-Dshard=N` reaches a tenth of the flows, and their responses. |
| Odd instances | `-Ddebug=true` or `-Dfees=platform:13` (each changes every flow), or `-Dgateway=PacificGateway` (a third). |

Traffic is an opening and then a cycle that repeats, 300,000 requests long in full Lanternpay. A cycle ends by resetting
the service's data, so the stock JVM has to answer it only once. Canaries get other requests than the instances after them.

In `lab bench`, warm instances publish too, so each start sees what the one before it compiled. `FLEETWARM_JAVA_OPTS` reaches
instances and nodes.

`lab latency` sends requests on a timetable over one pipelined connection, from the moment `serve` is ready, and times
each from when it was due. It prints percentiles for the first 30 s, and for the 2 s after the late plugin.

### The stock JVM's

The others are in `samples/`, and not in the distribution. The lab builds one with Maven when it needs it. Each has three
traffic mixes with a few bad requests, in cycles that leave the service's data as they found it. Each has a second build,
which differs in one literal of a hot method, and so in its answers.

A redeploy replaces the WAR with the second build under load, through Tomcat's manager. For that run only, the manager listens on the
loopback address without a login.

`lab/src/test/sh/real-programs.sh` compares plain, seeding and warm runs of `javac` on Guava, and of two libraries' test suites.
