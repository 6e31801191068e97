# Shared code kept the intrinsic of a redefined native method

**Found by** a model tester.

**Showed as.** It read the real clock after an agent had given `currentTimeMillis` a body.

**Cause.** Native intrinsics were neither claimed nor listed in the code's table.

**Fix.** They are both, like other intrinsics.

**Cost.** A claim for each. A redefinition of `System`, `Thread` or `Object` discards more code.

**Test.** `faults/claims/redefined-clock-keeps-the-old-time`.
