# What is missing

[The README](../README.md#known-issues) lists the open bugs, and [the figures](../docs/figures.md#goals) have each goal with its number. This is the rest, for whoever goes on.

**The cost of the fixes.** Installs were counted [once for each sample](stricter-secrets.md), and [the delay of a bad cache](bugs/bad-cache-delays-a-start.md) was timed against e0f0cbc.
Lost capacity and steady speed [were measured](stricter-claims.md#e054201-against-e0f0cbc) for payments and documents at e054201, but not since statics outside the JDK became private, and not for shop.

**C2's code.** Steady speed was 93 to 102%, not 97% throughout, and depends on the seeder. A seeder loses 151% of what plain `java` does: its C2 works a quarter longer and our threads 5 s.
With G1, resident memory is 131 and 138% on two samples; we did not find out why. The hour under load ran on 4194626, before many changes. Two seeders' code differs in 1 to 2% of pairs with equal claims.

**The floor.** Payments loses 7.1 and 7.9 times less, not 8. Shop runs at 91% on an AOT cache, which the example image uses. Starts lose 2.8 to 4.2 times the floor. Documents was not timed with an AOT cache, nor Lanternpay's plain start.

**The deploy.** No rollout of 800 JVMs has run; the largest had 16. Seeders do not learn what the fleet's traffic lacks, and a seeder downloads its own feed.

**The checks.** The figures are not all from one commit. [The review](hotspot-review.md#unproven) lists what is unproven on the stock JVM.
