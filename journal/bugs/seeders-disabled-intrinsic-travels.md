# A seeder's disabled intrinsic reached its instances

**Found by** a model tester.

**Showed as.** `Math.exp(1)` had another last digit in an instance with no options.

**Cause.** Only an instance asked whether a command or directive changes a method's intrinsics.

**Fix.** A seeder asks too, and shares no such code. An intrinsic that is turned on counts as well.

**Cost.** Such methods get no entry. A directive that is removed between a compile and its capture is missed.

**Test.** `faults/claims/seeders-disabled-intrinsic-travels`.
