# Many claims exhausted a small node

**Found by** a model tester.

**How it showed.** A node with 1 GB ran out of heap while 15 cohorts read a build with 1.6 million claims.

**Cause.** The budget for tables of claims dropped tables that threads were still writing, which freed nothing. Each of twelve threads could also add 32 MiB in one slice, before that was counted.

**Fix.** A table counts while it is in use, and others go in its place. That alone was not enough, so a slice now also ends once it has added 4 MiB.

**Cost.** Tables that went must be read again. That was not timed.

**Test.** `faults/cluster/many-claims-exhaust-a-small-node`.
