# Swapped annotation gives another builds fingerprint

**Guards against.** An instance gets another build's fingerprint if a loaded class is overwritten by one that differs only in what the VM does not keep.

No tester found this. A model wrote the case to keep a change from bringing it. [The change has its own page](touched-classes-stay-cold.md).

**Cost.** The case has no fix of its own, and so no cost.

**Test.** `faults/fingerprint/swapped-annotation-gives-another-builds-fingerprint`.
