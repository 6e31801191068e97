# An instance said that it ran no shared code, after a lift

**Found by** a model tester.

**Showed as.** A runtime dropped its code only after the lift, and then took code again. Its polls went on saying that it ran none, and a later `revoke` could have taken that for a drop.

**Cause.** The lift cleared the word, and the late report set it again.

**Fix.** A report counts only between a revocation and its lift. `Muster` still believes a word from just before the save: to get code after that word, an instance must poll with another.

**Cost.** None.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
