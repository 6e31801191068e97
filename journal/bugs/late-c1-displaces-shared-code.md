# A late compile of C1's displaces shared code

**Found by** a full run of the checks, in which `LoopholesIT` once waited in vain for a method's shared code. ad5bf258 has it too.

**Showed as.** A method had a fitting entry, and ran C1's code.

**Cause.** An install cancels the compiles that wait, but not one that is under way. That one then displaces the shared code. `Losses` took this for a lost bet, after which code gives way to C1's.
The failed test's own logs were gone, so we inferred this from what `explain` said, and then reproduced it.

**Fix.** Code whose successor has an earlier compile number was only displaced, and goes in again as if for the first time.
A model reviewer saw that this must hold neither for a successor of C2's nor for a method that calls itself. Code that traps just before the earlier compile ends also goes in once more,
and its next trap is then like [a first one](first-trap-overflows-a-recursion.md).

**Wrong guess.** The first script went by the order of the log of installs, and saw next to nothing. Our line is written after the locks are let go, so it can follow that of C1's.

**Cost.** Not timed. It reads one more word for each loss.

**Test.** `faults/claims/late-c1-displaces-shared-code`. Not every start has the race. On ad5bf258, two of eight starts left methods with C1's code. With the fix, seven of 48 starts under load had the race, and none left any.
