# Trickling entries hold the compilers back

**Found by** a model, reading `Brake` against the promise that a slow cache costs a start at most 200 ms.

**Showed as.** While 80 entries a second came in, a method without an entry had 120,000 calls and no code from C2. Plain `java` compiles it after some 5,000.

**Cause.** Any six entries within 150 ms kept C2's thresholds raised a hundredfold, even if they only arrived. So the brake lasted as long as a slow download or a whole seeding.

**Fix.** Only installs count, and only of routines that were not held up: those of a complete pack, and those that came at 100 or more within 150 ms. That is faster than a start takes them, so the brake would be on with a quick cache too.

**Cost.** The brake comes a little later in a start from a finished pack. Payments left 104 and 110 methods to its own C2 in place of 82 and 90, and lost 4.3 and 4.9 s against 4.2 and 4.8.

Before a build has a heat map, entries for an instance's warm methods give C2 [a respite](../an-early-start.md#a-respite-for-c2). It lasts no longer than their code has spared, and ends as soon after the last one as the brake does.

**Test.** `faults/agent/trickling-entries-hold-the-compilers-back`, and `SupplyTest` for a slow pack and a silent feed.
