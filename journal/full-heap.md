# Running out of memory alike in every tier

The host's heap [no longer decides](guest-heap.md) when a guest runs out. What follows is now the backstop.

**Problem.** Frames are reused, and kept their objects. A service that holds one 4 MB buffer at a time filled 256 MB.
Registers and slots kept different dead objects, so a request could fail only when warm. And when small objects filled
the heap, the runtime had no room to make the guest's error.

**Chosen.**

| Dead reference | Cleared |
| --- | --- |
| In a finished call | When it ends |
| An operand that has been taken | By its instruction: at a failure nothing says which operands are references |
| A local or register that is never read again | Only when an allocation fails, which is then tried again |

Clearing the last sort eagerly would need a liveness analysis for every routine at every start, and extra instructions in
optimized code. Done late it is free, and both tiers use the one analysis that frame states already rest on. An optimized
frame leaves for the interpreter afterwards, as it may keep constants in registers that no state lists; `FullHeapTest`
fails without that.

Catching the host's error everywhere was no option: it could cut a discard short, and leave wrong code running. So the
guest must keep a softly held 2 MB block alive to allocate, and the host frees that block for whoever else needs it. If
the runtime runs out all the same, the process still ends.

**Cost.** `fleetwarm lab kernels`, c7b88c2 against that with 411ab90 and adeadc8, three alternating rounds, ms a batch:

| Kernel | Interpreted, old | New | Optimized, old | New |
| --- | --- | --- | --- | --- |
| recursion | 45.5, 46.1, 45.3 | 49.6, 49.9, 50.9 | 11.5, 12.6, 11.8 | 13.6, 14.1, 13.6 |
| lists | 92.3, 92.3, 93.9 | 101.4, 101.2, 100.9 | 10.2, 10.8, 10.3 | 10.6, 10.6, 10.6 |
| interfaces | 55.6, 62.7, 53.1 | 55.2, 57.9, 55.4 | 11.6, 11.6, 11.6 | 11.6, 11.6, 11.6 |

Lanternpay's speed [did not change](secrets.md). The second attempt means more full collections: filling 256 MB with a list took
3.3 s against `java`'s 1.4 s (one run, loaded machine).

**Wrong guess.** I held interned strings weakly, as the stock JVM does. The fuzzer then found `s.intern() == s` differing
between runs in 3 of about 3,000 programs. No table can forget strings, answer as `java` does the first time, and be
independent of the collector. The latest 4 MB are now kept alive.
