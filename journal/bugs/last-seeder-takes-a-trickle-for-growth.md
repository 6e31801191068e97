# A build's last seeder took a trickle for growth

**Found by** a model, in a trace of three seeders, after a rollout had been called seeded late.

**Showed as.** A seeder said that it was done 18 s after all its code was saved.

**Cause.** Growth is 5% of its own methods, and it had left half of those to other seeders.

**Fix.** [Those count too](../when-a-seeder-is-done.md#the-late-seeder).

**Test.** `CompilePlanTest.lukewarm_thatIsLeftToAnother_countsOnceAsItsOwn` checks the count. No case times it.

**Cost.** None that we know of.
