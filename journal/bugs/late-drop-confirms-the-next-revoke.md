# An instance said that it ran no shared code, after a lift

**Found by** a model tester.

**Showed as.** A runtime dropped its code only after the lift, and then took code again. Its polls went on saying that it ran none, and a later `revoke` could have taken that for a drop.

**Cause.** The lift cleared the word, and the late report set it again.

**Fix.** A report counts only between a revocation and its lift.

**Cost.** None.

**Test.** `RevokingTest.reportRevoked_onlyAfterTheLift_isNotToldToTheNodes`, which failed without the fix.
