# A failed instance undid a build's seeding

**Found by** a model tester. It came with the fix for [a guest that never served](await-passes-for-guest-that-never-served.md).

**Showed as.** On the small runtime, a named instance exited with a status other than 0. The build's share was then 0%, and `await` failed, although a seeder had ended well.

**Cause.** A run that fails takes its shares back by opening a new round. That drops everybody's, and a seeder that has ended cannot give its own again.

**Fix.** Rounds come in series of a billion. A `--seed` run that ends well with 95% or more stores its share in the last round of its series. A failure adds one to an earlier round
and nothing to the last, so it loses in whichever order the two arrive. The next seeder adds one too, and so begins a new series at 0%. Nodes and tools are unchanged.

**Cost.** One more note at a seeder's exit, which it waits for as for its code. Once a seeder has ended well, a higher share of a run that then fails stays, which only a `--percent` above 95 can tell.
The share of a run without `--seed`, or of a seeder that was killed, still goes with another's failure.

**Test.** `faults/seeding/failed-instance-undoes-the-seeding`, `PipelineTest`.
