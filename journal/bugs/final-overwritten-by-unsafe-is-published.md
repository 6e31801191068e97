# A static final that Unsafe had overwritten was published

**Found by** a model tester, at e0f0cbc.

**Showed as.** A PIN that another class wrote into a static final stood in an entry.

**Cause.** Only a class's own use of `staticFieldBase` was noticed.

**Fix.** `Overwrites` reads two traces in the VM. A class's statics are private if JNI has asked for one of them, or if reflection has been used on it and anybody has called `Unsafe.staticFieldOffset`. That is asked at every use, as a verdict can be older than the write. The JDK's classes are left out: libraries look into them all the time.

**Cost.** In a service that calls `staticFieldOffset` at all, the statics of every class that a framework has reflected on are private.

**Since replaced** by [a stricter rule](guarded-final-is-published.md), which needs no trace outside the JDK.

**Test.** `faults/secrets/final-overwritten-by-unsafe-is-published`, and `PublicityTest`.
