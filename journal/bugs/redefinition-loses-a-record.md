# A redefinition cost a hot method its entry

**Found by** a model, as a lead: under `checks.stall`, a seeder beside a retransforming agent did not save its hottest method.

**Showed as.** A seeder whose agent retransformed an idle class for 5 s saved 295 of its 300 hot methods, and exited without a word.

**Cause.** A redefinition ends whatever the reader is doing, by `Redefined`. If it was copying a record, the method kept its code and was never compiled again. The ascent and the sweep took a method off their lists before the step that can throw.

**What failed.** With only those mended, the case still lost 4 and 11 methods. HotSpot fails a compile during which any class is redefined. If that compile was a replacement, the old code stayed marked as C1's final code, which neither the VM nor a sweep replaces.

**Fix.** The tap notes each record's method before it reads anything, and the reader has a spoilt one compiled again. That does not count among the method's six tries. `Replacements` keeps a request until its compile has ended, and repeats it if a redefinition came meanwhile and the old code is still there.

**Cost.** At most one more compile for each of C2's threads and each redefinition.

**Test.** `faults/seeder/redefinition-loses-a-record`. It failed without the fix, as above.
