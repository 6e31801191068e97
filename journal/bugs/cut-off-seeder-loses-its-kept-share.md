# A seeder that was cut off loses its share (open)

**Found by** a model tester.

**Shows as.** A `--seed` run that ends well just after a cut loses its share, so `await` fails, if another seeder of its name started and failed during the cut.

**Cause.** Each seeder opens a new series of rounds, of which the first learns only from its feed. If its publisher is back before its follower, it saves its share in the old series and exits.

**Left to try.** Ask the nodes for the last round before the share is kept. No fix was attempted.

**Test.** `faults/cut-off-seeder-loses-its-kept-share`, which is expected to fail.
