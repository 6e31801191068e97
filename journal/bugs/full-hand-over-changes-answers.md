# A hand-over of all code changed answers

A slow build's instance gave every method C1's code. Two things went wrong:

- A recursion through 61 methods overflowed at 3,000 levels, which hot plain `java` serves. A deep thread waits for C2 only after 1,024 levels, and those did not fit.
- A method that had run 20 times had `Unsafe` inlined, and went on after a fault in a mapped file.

**Fix.** The first mapping discards C1's code of methods that were handed over. The methods of long cycles at first kept their code, which was a quarter of payments'. That missed a cycle through a method handle, which overflowed at 2,000 levels. Now all code goes, and [a deep thread waits within 32 levels](../repairing-a-slow-build.md#long-cycles).

**Test.** `stack/hand-over-overflows-on-large-levels` and `claims/handed-over-read-goes-on-after-a-fault`, each with a single hand-over.

**Cost.** C1's code from a hand-over calls the VM at every 32nd call, until C2's replaces it.
