# A static that was found by its name is trusted (open)

**Found by** a model tester, as a lead.

**Shows as.** A service overwrites `BigDecimal.TWO` after 20 calls, at the offset that the internal `Unsafe.objectFieldOffset(Class, String)` gave. A warm instance keeps the old value.
A seeder does not notice such a write either. Only the JDK's statics, and those that `--public` names, are [folded at all](guarded-final-is-published.md).

**Cause.** That function also finds statics, and no hook watches it.

**What stood in the way.** Hooks take the place of calls, and in this JDK's `Unsafe_ObjectFieldOffset1` the search is inlined: no call gets both the class and the field. To mark every class
that is asked for would hit `Thread`, `ConcurrentHashMap` and most others with a handle on their own fields. No hook was tried.

**To try.** Wrap the method's native entry, and look the name up again.

**Test.** `faults/static-found-by-name-is-trusted`, which is expected to fail.
