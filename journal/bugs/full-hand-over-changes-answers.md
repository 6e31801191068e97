# A hand-over of all code changed answers

A slow build's instance gave every method C1's code. Two things went wrong:

- A recursion through 61 methods overflowed at 3,000 levels, which hot plain `java` serves. A deep thread waits for C2 only after 1,024 levels, and those did not fit.
- A method that had run 20 times had `Unsafe` inlined, and went on after a fault in a mapped file.

**Fix.** The methods of long cycles keep their code, and the first mapping discards C1's code of methods that were handed over. [The design](../repairing-a-slow-build.md#what-must-stay) has the options.

**Cost.** About a quarter of payments' shared code stays. What that costs in speed was not measured.
