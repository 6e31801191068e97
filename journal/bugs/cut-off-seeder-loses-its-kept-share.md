# A seeder that was cut off loses its share

**Found by** a model tester. It came with the fix for [a failed seeder](failed-seeder-undoes-anothers-share.md).

**Showed as.** A `--seed` run that ended well just after a cut lost its share, so `await` failed, if another seeder of its name had started and failed during the cut.

**Cause.** Each seeder opens a new series of rounds, of which the first learned only from its feed. If its publisher was back before its follower, it saved its share in the old series and exited.

**Fix.** Before it stores the share that it keeps, a seeder asks a majority for the last round. Without an answer the share stays owed, so `save` waits.

**Cost.** One more status request to each node as a seeder ends well.

**Test.** `AnnouncerTest`, and `faults/seeding/cut-off-seeder-loses-its-kept-share`, whose verdict rests on the clock.
