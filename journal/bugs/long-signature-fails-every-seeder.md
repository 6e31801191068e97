# A long signature failed every seeder

**Found by** a model tester.

**Showed as.** `await` failed if one hot method had a name and signature of over 4,096 characters.

**Cause.** The client refused that entry, which counted as a lost publish.

**Fix.** The seeder leaves such a method out, like any other that it cannot share.

**Cost.** None.

**Test.** `faults/seeding/long-signature-fails-every-seeder`, which failed without the fix for its tester.
