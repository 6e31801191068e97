# A lone node made a seeder start over, again and again

**Found by** a model tester.

**Showed as.** With one of three nodes given only itself in `--peers`, a seeder said every few seconds that its build was retired, and compiled all its code anew.

**Cause.** `Courier.report` took that node for a majority, and its epoch 0 for the build's.

**Fix.** As [for surveys](await-passes-beside-a-lone-node.md).

**Cost.** None.

**Test.** `faults/cluster/lone-node-makes-a-seeder-start-over` and `CourierTest`.
