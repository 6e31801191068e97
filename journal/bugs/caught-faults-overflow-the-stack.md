# A recursion that caught faults overflowed its stack

**Found by** a model tester. It came with the fix for [exceptions without messages](first-exception-has-no-message.md).

**Showed as.** A hot method caught a failed cast and then called itself. Seeders and instances overflowed at 9,000 levels, where warm plain `java` handled 30,000.

**Cause.** Each fault was a trap that left the code in place for good. So each frame that met one became the interpreter's, about four times as large.

**Fix.** Where a compile has met a handler, such a trap drops the code after a few faults, as a rare fault's does in any JVM. An instance then leaves the method to its own compilers.
A seeder whose method has lost its code at one instruction three times compiles it as plain `java` does, and that code is refused.

**Cost.** An instance compiles such methods itself. [Measured with the other fixes](../cost-of-earlier-fixes.md).

**What failed.** Doing so for code with no handler too left `first-exception-has-no-message` without an entry. There the frame ends with the fault, so it need not.

**Test.** `faults/stack/caught-faults-overflow-the-stack`.
