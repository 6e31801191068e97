# Discarding all code overflows a deep recursion

**Found by** a model tester, with [the refused access](probe-overflows-a-recursion.md).

**Shows as.** An instance serves a deep request, asks `Unsafe` where a static lies that other shared code has folded, and overflows the stack on the same request. Plain `java` serves both.

**Cause.** The hook discards all compiled code, the local compilers' too, and the next descent runs in the interpreter. So does the hook for a failed resolution, if the class is loaded and accessible, or an array.

**Fix.** The hooks [discard only the shared code that relies on the class](../stack-depth.md#what-a-tripwire-discards).

**Test.** `faults/stack/static-search-overflows-a-recursion`.
