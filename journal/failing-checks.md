# A caught bad index

**Problem.** The executor leaves its checks to the host. A bad index made the host throw there, and again when the
interpreter repeated the instruction. Until the host has recompiled the loop, each throw also records a stack trace.

| Option | Result |
| --- | --- |
| Explicit checks in `RegisterLoop` (cc2e2f4) | Removed the extra throw, but the six kernels ran about 10 to 20% slower, also those with no array. |
| Catching the exception inside `RegisterLoop` (a three-line patch, not in the history) | Up to 20% slower kernels too, and the stack traces stayed. |
| **Compare and branch in the code, where the profile saw a throw** | Chosen. The loop is unchanged, and other sites pay nothing. A site that first throws after its compile counts as a wrong guess. |

Microseconds a throw, over the first 800,000 of a `run` in which every other call throws and catches. Three alternating
runs each on a heavily loaded machine, JDK 17.

| | 47fac62 interpreted | Optimized | c5028a4 interpreted | Optimized |
| --- | --- | --- | --- | --- |
| Array index | 1.7, 1.8, 1.9 | 3.0, 3.1, 3.1 | 1.9, 2.1, 1.9 | 1.9, 2.1, 2.0 |
| Zero divisor | 1.0, 1.0, 1.2 | 3.6, 3.8, 3.9 | 1.0, 1.1, 1.2 | 1.2, 1.3, 1.4 |
| `String.charAt` | 2.5, 2.5, 2.8 | 5.2, 5.5, 5.5 | 2.8, 2.7, 2.8 | 3.3, 3.1, 3.1 |

What is left is the return to the interpreter, since handlers are not compiled. A null is still left to the host.

**Wrong guess.** I expected explicit checks in the loop to be free, as the host's compiler makes the same ones.
