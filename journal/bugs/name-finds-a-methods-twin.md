# A name finds the twin of a method (no bug)

**Found by** an earlier review (K10), by reading.

**Suspected.** Beside a static or private method, the VM may add one of the same name and descriptor that throws `AbstractMethodError`. Shared code might call the wrong one.

**Why it is none.** The name does find the VM's twin. But nothing rests on a name alone. An inlined method has a claim on its bytecode, and a handle's target one on its identity.
Both then fail, and the local C2 compiles the method. An ordinary call holds no method: the VM resolves it from the instruction.

**Test.** `faults/claims/name-finds-a-methods-twin`: a call by name runs cached code, a call through a handle is refused, and both answer as plain `java` does.
