# Open: the tools of d6c36f9 take an upgraded cache for down

**Found by** a model tester, at e0f0cbc.

**Showed as.** After one seeder could not seed, their `status`, `await` and `pin` fail for every build.

**Cause.** A node's status then has a kind of note that they reject.

**Why no fix is possible.** Both releases are out, and send the same bytes to ask for the status, so they get the same answer. The tools of d6c36f9 reject any answer with that kind of note,
and the `await` of e0f0cbc keeps its promise to fail at once only if it gets one. To leave the note out, or to send it as another kind, would break the later release's tools to mend the earlier one's.
Today's tools skip kinds that they do not know, and the changelog has the step of replacing the old ones.

**Test.** `faults/keys/old-tools-see-upgraded-cache-as-down`, expected to fail.
