# A job whose hot code took C2 over two minutes never got seeded

**Found by** a model tester, at 160ad050.

**Showed as.** Each run of a job with little CPU time was chosen, dropped the shared code, compiled the same methods again, and held its exit for two minutes: 1,816 entries, then 1,789. Trino's engine on three busy cores did the same.

**Cause.** A seeder kept only the entries that came after its pack, since a build that is seeded again needs new ones. It could not tell that from replacing a seeder that had not finished. Any successor therefore published all hot methods again.

**Fix.** The node's choice tells the round, and whether the place is that of a lost seeder that had traffic. The round goes into the low bits of each entry's hotness, beside the cohort. A successor keeps the entries of its own round and cohort: it does not publish them again, and at its exit it does not compile them. While it serves, it still compiles the hot ones last, as it needs them itself. A seeder that is stopped while it profiles marks its last entries otherwise, since a boot's profiles may have made them. A seeder whose time runs out now says so.

**Not built.** A yes or no in place of the round would keep the first round's code when a later round loses a seeder. A mark in the cache for a finished round would be a second record of what the nodes already store.

**Tests.** `faults/seeding/large-job-seeds-at-every-run` runs by hand. Its twelfth of a core had become enough for one run, so it now also gives a job a thirtieth at its exit. Without the fix two runs saved 433 and 482 entries, and the third was chosen. With it they saved 444 and 1,674, and the third was not. A much slower machine would need more runs than the case allows. `ElectionTest`, `DivisionTest` and `CompilePlanTest` each have a quick test of their part.

**Cost.** None in time. A successor still compiles and publishes 256 methods of its own. A node that restarts between a loss and the next choice has forgotten the loss, so that successor starts over. An older node tells nothing, and its seeders start over as before.
