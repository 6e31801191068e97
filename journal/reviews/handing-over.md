# Review of the hand-over, the heat map and the ebb

By a model that wrote none of that code. It read f3688609, 6bf9bfbd, 1012c615 and 0b1b7fb8, and ran real instances.

| Attempt | Result |
| --- | --- |
| A recursion through three lambdas, warmed on short chains and then kept 28,000 deep | **A wrong answer.** After 12 s its seven methods were handed over, and two calls threw `StackOverflowError`. Plain `java` threw none, nor did the instance before that. C2 needs 32 bytes a level there, and C1's profiling code over 256. |
| The same 15,000 deep | It was handed over, and did not overflow in that run. |
| A method that calls only itself | Not run as an instance. C1's frames are twice C2's, which the doubled stack just covers. |
| The walk over frames, by reading: polls at a return, callers in the interpreter, continuations | Sound |
| Cold code in a code cache without segments, by reading | Sound |

An instance with no shared code at all also took samples, which is a small waste.

**Changed tests.** `faults/lib/other-traffic` now demands 80% of plain speed in place of 50%, which is stricter. `LossesTest` only passes one more argument.

**After the fix,** fe15af34. The recursion is no longer handed over and does not overflow, also when only one call in 40,000 is deep. `faults/stack/handed-over-recursion-overflows` keeps the first of these.
