# Shared code kept the old value of a record's, a lambda's or the JDK's final

**Found by** a model reviewer, in the fix of [final-overwritten-after-install](final-overwritten-after-install.md).

**Showed as.** A service overwrote a record's field, a captured value or `BigDecimal.TWO` after 20 calls. Plain `java` saw the new value, and a warm instance did not.

**Cause.** Shared code folded the fields of objects in a service's statics. The hooks spared the boot loader's classes.

**Fix.** A service's statics are [no longer folded](guarded-final-is-published.md), so neither are their objects' fields. The hooks count for the JDK's classes too.

**Cost.** A library that asks `Unsafe` or JNI for a static of a JDK class costs an instance its code once, and for good the entries that fold a static of that class.

**Left.** [The JDK's handles, and the objects that `--public` names](final-of-a-public-object-is-trusted.md).

**Test.** `faults/claims/guarded-final-keeps-its-old-value`.
