# A class of the JDK's that a handle returns had no claim

**Found by** a model tester, at 160ad050.

**Showed as.** A wrong `instanceof`, in an instance whose agent gave `Period` one more interface by an option.

**Cause.** `capture/Bets` took the JDK's classes to be the same everywhere. It left out their shapes, their methods' descriptors and their fields' types. `capture/Resolution` left out their exports and nests.

**Fix.** All five exceptions are gone.

**Cost.** [The numbers](../unclaimed-facts.md#what-it-costs).

**Test.** `faults/claims/jdk-result-of-a-handle-has-no-claim`.
