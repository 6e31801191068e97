# What the move to C2's code left open

[The figures](../docs/figures.md#goals) have each goal with its number. This is the list for whoever goes on.

**A service cannot tell.** The 200 ms are not shown at the p99 for payments, and the slowest starts all had a bad cache. The limits still hold leaks and possible wrong
answers: private booleans, whether a setting has its default, [the analysis's gaps](../docs/hotspot.md#what-stays-private), and [four unproven cases](hotspot-review.md#unproven). Our heap does not yield under
pressure. A slow minority costs a fetch about 0.2 s a node. Followers that lose their node took up to 5.7 s, and a regression is not ruled out.

**C2's code.** Steady speed is 93 to 102%, not 97% throughout, and depends on the seeder. A seeder loses 151% of what plain `java` does: its C2 works a quarter longer and our threads 5 s.
With G1, resident memory is 131 and 138% on two samples; we did not find out why. The hour under load ran on 4194626, before many changes. Two seeders' code differs in 1 to 2% of pairs with equal claims.
Changes to three tests' rules have had no second reader: the fuzzer's exception in d7c2b96, the sorting in `TwoSeedersIT`, and the cycles of `WarmStartIT`.

**The floor.** Payments loses 7.1 and 7.9 times less, not 8. Shop runs at 91% on an AOT cache, which the example image uses. Starts lose 2.8 to 4.2 times the floor. Documents was not timed with an AOT cache, nor Lanternpay's plain start.

**The deploy.** No rollout of 800 JVMs has run; the largest had 16. Seeders do not learn what the fleet's traffic lacks. The Docker image and the pods were never run.

**The last check.** The figures are not all from one commit. d6219ee and d6c36f9 were not timed alternately against this code. The lab grew, to about 19,500 lines. All checks take about half an hour, not 15 minutes.
`inspect` matches a loader's label as well as a class, and a seeder downloads its own feed.
