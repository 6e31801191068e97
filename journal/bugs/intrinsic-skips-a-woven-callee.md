# An intrinsic skipped what an agent had woven into its method's callee

**Found by** a model developer, while listing [the facts without a claim](../unclaimed-facts.md).

**Showed as.** `Arrays.copyOf` gave room for 77 where an agent's `Array.newInstance` gives 78. That went wrong if the instance's agent acted before the install or after it, and if the seeder's acted too.

**Cause.** Only the intrinsic's own method was claimed. For joined chains the claims stopped at the builders and `String`.

**Fix.** `capture/Skipped` follows each call from a replaced method, except on a straight way to a throw, which an intrinsic leaves to the interpreter. It claims each method, and lists one of each class in the code, so that a redefinition discards that. It takes the place of `capture/Builders`.

**What failed.** The first version followed no call from a synchronized method, as it took those for ones that the interpreter replaces. That lost the claims behind a `StringBuffer`, and the case now has one.

**Cost.** [The numbers](../unclaimed-facts.md#what-it-costs).

**Test.** `faults/claims/intrinsic-skips-a-woven-callee`.
