# A long constant was taken for an object header

**Found by** a model tester, at e0f0cbc.

**Showed as.** `tenant 880` in place of `tenant 1509`, under compact headers.

**Cause.** C2 folds a new object's header into code with no relocation. We patched every 64-bit constant that equalled a known class's header, which is only a
small number and a 1.

**Fix.** Code holds no header any more: a hook keeps C2 from folding it, so it is loaded from the class, whose address has a relocation. The card table and the
VM's statics are still found by value. So a second hook sees each 64-bit number of the program's that C2 emits, and one that equals such an address refuses the
entry.

**Cost.** One more load for each allocation under compact headers. Its time was not measured.

**What failed.** Noting the headers that C2 asks for was dropped unbuilt: C2 merges equal constants, so one instruction can serve both a header and a number.

**Test.** `faults/claims/constant-taken-for-object-header`. `PatchesIT` had a kind of patch for headers. It now drops the class's address from the same allocation.
