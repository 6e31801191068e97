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
