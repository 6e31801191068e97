# recursion-finishes-where-java-overflows (open)

**Found by** a model.

**Shows as.** A warm instance finishes a recursion that overflows under plain java, cold or hot.

Rank 3. Promise: an instance's outputs are those of plain `java`. It takes a service that counts on a `StackOverflowError` at a depth that some compiled code can reach in twice the stack.



Cause: C2's small frames are there from the first call, and threads have twice their stack. [The journal](../stack-depth.md#a-recursion-that-finishes) says why no change can close this.

**Fix.** None yet.

**Test.** `faults/stack/recursion-finishes-where-java-overflows`, which is expected to fail.
