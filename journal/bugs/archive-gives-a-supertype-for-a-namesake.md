# An instance's archive gave a supertype where shared code used its namesake

**Found by** a model developer, while listing [the facts without a claim](../unclaimed-facts.md).

**Showed as.** A price of 150 for 125. A plugin had its own copy of an interface that its superclass implements. The instance's archive came from a run whose loader gave the host's.

**Cause.** `Visible` asks the loader, but an archived pool never does for a supertype's name.

**Fix.** `capture/Resolution` refuses code that names a class which is called like another supertype of its own class.

**Cost.** Each instance compiles such methods for itself. No sample has one.

**Test.** `faults/claims/archive-gives-a-supertype-for-a-namesake`.
