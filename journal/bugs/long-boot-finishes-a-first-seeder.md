# A long boot finished a first release's seeder

**Found by** a model that tested [the seeder's new order](../real-callers.md), before any release had it.

**Showed as.** A service loaded data for 16 s, and never got a request. Its seeder said that it had finished after 17 s, on JDK 25 and 21. `status` showed 100%, `await --auto-seed` passed, and the next instance did not seed. With f2149ea4 the build was still `partly` seeded a minute later.

**Cause.** A seeder needs no quiet spell if it knows its traffic, which meant an heir whose lukewarm methods had had 100,000 calls. When a first release got an heir's sweep, it began to count those calls too. A boot that lasts into the sweep makes them.

**Fix.** Only an heir finishes without the quiet spell, as before.

**Test.** `seeding/long-boot-finishes-a-first-seeder`.

**Cost.** A first release's seeder says that it has finished up to 10 s later, or up to a quarter of its age if that is more. We did not time it. Its code is saved as soon as before.

**What remained** is [fixed since](../when-a-seeder-is-done.md): a boot that worked for 3 s after its code was saved passed for traffic, and so did an heir's that lasted into its sweep.
