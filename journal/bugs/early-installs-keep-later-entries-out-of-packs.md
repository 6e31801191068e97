# Early installs keep later entries out of packs

**Found by** a model, reading the ranking of variants for [half-made packs](../reviews/early-starts-and-deep-hand-overs.md).

**Showed as.** Once three instances had installed a method's first entry, packs held that entry alone. What its seeder compiled later, as after a trap, reached only the instances that were following the feed. In one seeding of payments, 61 methods got such a later entry.

**Cause.** A pack leaves out all other variants of a routine once one is *trusted*. A variant that no pack holds gets no reports, and so could never take over.

**Fix.** Beside a trusted variant, a pack holds the cohort's newest one, if that came later and nobody has rejected it. Instances try the highest grade first, so it gathers the installs, and then goes alone.

**Not chosen.** An early start could report its first entry as useless when the next comes. That needs such a start to be still running, and a rejection makes a routine take three places.

**Cost.** Where two seeders have published a routine at one grade, packs may keep both. The order is that of a node's own arrivals, so a node that has copied a build in another order can still leave the later entry out.

**Test.** `RankingTest.choose_laterVariantOfATrustedOne_shipsUntilItHasTakenOver`.
