# Open: the tools of d6c36f9 take an upgraded cache for down

**Found by** a model tester, at e0f0cbc.

**Showed as.** After one seeder could not seed, their `status`, `await` and `pin` fail for every build.

**Cause.** A node's status then has a kind of note that they reject.

**Why no fix is possible.** Both releases are out, and send the same request for the status. If a node left the note out, the `await` of e0f0cbc would no longer fail for a seeder that cannot seed,
and could pass for an earlier build of that name. That wrong answer is worse than this refusal. Today's tools skip kinds that they do not know, and the changelog has the step of replacing the old ones.

**Test.** `faults/old-tools-see-upgraded-cache-as-down`, expected to fail.
