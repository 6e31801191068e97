# `-ss4m` left the main thread with large frames on a usual stack

**Found by** a model tester.

**Showed as.** A recursion that plain `java` finishes overflowed in shared code.

**Cause.** The launcher did not know that spelling of `-Xss`. It outranked the doubled size, while stacks still counted as doubled.

**Fix.** With `-ss`, stacks keep their size, so no code with large frames is installed.

**Cost.** Such an instance compiles those methods itself.

**Test.** `faults/stack/old-spelling-of-xss-overflows`.
