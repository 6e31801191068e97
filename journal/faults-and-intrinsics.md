# Exceptions with their frames, at C2's speed

**Problem.** Shared code runs from a method's first calls, so its exceptions must be the interpreter's. Four of the fixes for that were cliffs or refusals. Kernels are in percent of plain `java`
(`lab kernels java`, two to 25 seeders, on a busy machine). Shares of time are from `perf` in one seeder of each sample.

| Case | Before | Change | After |
| --- | --- | --- | --- |
| A frequent null pointer that a caller catches (`FarNpe`) | 3 | Code is dropped if it goes on faulting, with or without a handler. Each JVM then compiles it as plain `java` does. | 95 to 102 |
| `Array.newInstance` (`NewArray`) | 6 | C2 keeps its intrinsic. If the allocation throws, the interpreter makes the call again. | 98 |
| A copy that checks each element, or has failed before | 14, 21 and 24 methods refused, with 0.5, 1.8 and 1.4% of the time of payments, documents and shop | The slow path calls `System.arraycopy` itself. `Arrays.copyOf` is compiled from its bytecode there. | None refused |
| The caller of a proxy | Compiled seven times, and never shared | Only methods with a frame in the code count as inlined. | Shared |
| `Arrays.sort` | Refused, once the JDK's statics were folded again | The two functions of `libsimdsort.so` are named by the VM's pointers to them. | 98 to 102 |

## Frequent faults

| Option | Result |
| --- | --- |
| Keep the trap for good where no method has a handler | The design so far. Each fault takes a deoptimization, which is thirty times the kernel's work. |
| Make each exception with its trace, as C1 does | Not built. A trace takes a microsecond, and plain `java`'s hot code takes none. |
| Share the code with the kept exception, under a claim that this instruction has often faulted here | Not built. By then the instance's own C2 is about to make the same code. |
| **Drop the code, and give a method that has no entry one more compile** | Chosen. The first try had no such compile, and left `first-exception-has-no-message` without code: that seeder had relapsed before its first entry. |

The kernels `Npe` and `Index` have their handler in the faulting method. Each ran 41 times, nearly always at 93 or more. But `Npe` gave 43 and 44, and `Index` 32, 64, 80 and 88. The cause was not found. Compile logs of the later
runs show the instance's own C2 code at the end, in most of them with no shared code before it, and `one` inlined wherever that was logged. Forty plain JVMs alone spread by 1.8 times on this machine, which proves nothing either way.

## Copies

An [earlier try](bugs/copy-fault-lacks-its-frames.md) to have C2 decline the intrinsic failed. What works needs no change in C2. The VM's entry for a slow copy takes its arguments as a Java method does, and has the signature of
`System.arraycopy`. So the hole for that entry gets three instructions that jump to the real method. The VM finds a callee's arguments by the caller's bytecode, so a seeder does this only where that is a call of `System.arraycopy`,
and refuses as before elsewhere.
