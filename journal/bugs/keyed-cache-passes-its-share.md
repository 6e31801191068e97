# `KeyedCache` could hold more than its share of the heap

**Found by** a model developer, by reading.

**Showed as.** Its code could take an eighth of the heap, and the keys half as much again.

**Cause.** Names have a limit of their own, on top of the budget.

**Fix.** Its budget is a twelfth.

**Cost.** More values are left out of a large pack, and compiled or fetched when they are wanted.

**Test.** `faults/seeding/keyed-cache-passes-its-share`.
