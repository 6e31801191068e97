# Half-built packs blocked each other

**Found by** a model tester, at e0f0cbc.

**Showed as.** Four cohorts of a large build booted together. Their packs filled the room, none was finished, and no build booted.

**Cause.** Each waited for room that the others held, and all were wanted.

**Fix.** A large pack claims its build's size before it is begun, unless it is the only one (`Permits`). If several outgrow their claims and stop, the smallest is dropped.

**Cost.** Large packs are built one after another where the room is short.

**Test.** `faults/cluster/half-built-packs-block-each-other`.
