# A static that was found by its name was trusted

**Found by** a model tester, as a lead.

**Showed as.** A service overwrote `BigDecimal.TWO` after 20 calls, at the offset that the internal `Unsafe.objectFieldOffset(Class, String)` gave. A warm instance kept the old value, as it did for a static that `--public` names.

**Cause.** That function also finds statics, and no hook watched it. Hooks take the place of calls, and its search is inlined.

**Fix.** A hook stands in for the native method. If the offset could be a static's, it looks the name up again, and marks the class only for a static. Most of the JDK's statics are also [no longer folded](final-of-a-jdk-object-is-trusted.md).

**Cost.** A second search for a field that lies far into its object.

**Tests.** `faults/claims/static-found-by-name-is-trusted`, and `faults/claims/public-static-found-by-name-is-trusted`, which needs the hook.
