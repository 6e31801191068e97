# Clearing a type profile could crash a seeder

**Found by** a model tester, at e0f0cbc.

**Showed as.** SIGSEGV in a collection, if a thread was paused between two instructions of the interpreter.

**Cause.** The interpreter XORs a class with an argument's cell, reads the cell again, and stores the result if the cell is now empty. The seeder emptied it in
between.

**Fix.** `Profiles` walks the profile's records. It empties only receivers' rows, and marks other cells as unknown, with no class. HotSpot leaves a cell so
itself after unloading.

**Cost.** C2 makes no guess for that argument or result again.

**Test.** `faults/seeder/forgetting-a-profile-crashes-the-seeder`.
