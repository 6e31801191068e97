# Another release's proviso hid a seeder's advice

**Found by** the checks, on [provisos](../provisos.md).

**Showed as.** A seeder named the file of another release's proviso, but not the folder that `--code` needs.

**Cause.** The proviso ended the thread that watches the classes, and only the first reason to give up was printed.

**Fix.** That thread watches on, and prints each advice.

**Cost.** None.

**Test.** `faults/fingerprint/code-in-unusual-places-is-not-counted`, which failed without the fix.
