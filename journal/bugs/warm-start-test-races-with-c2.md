# `WarmStartIT` counted the outcome of a race

**Found by** CI.

**Showed as.** Lanternpay had 499 of its 500 installs. On a loaded machine, 4 of 36 such instances had under 500, and the lowest 472.

**Cause.** The test was wrong. It meant to hold the requests until the pack had come, but held only the reading of answers, and the agent's own start heats methods too.
The local C2 took 30 to 150 methods before their entries were in, which is allowed. In the instance with 472, no method in use waited for an entry.

**Fix.** One instance runs with flags under which its C2 compiled nothing in ten runs. It must install 500 entries, and 90% of those in the cache: ten installed 583 to 605, of 601 to 623.
A second has the default flags. It must reach the same count with the methods that its C2 took, of those that the first one installed; ten reached 583 to 599. It must still install over 375 itself.

**Cost.** None in the product. The second reader, a model, found the test stricter on refusals, and weaker on lateness: with default flags, installs that come late may now lose about 200 methods to C2,
where they could lose about 100. That is a timing, which the benchmarks measure. `BrakeTest` checks the part that holds C2 back.

**What failed.** [Holding the requests](two-tests-fail-by-chance.md). Raising only C2's thresholds left it 17 to 45 methods, as one that needs no profile goes to C2 whatever they are.

**Test.** `WarmStartIT` and `BrakeTest`.
