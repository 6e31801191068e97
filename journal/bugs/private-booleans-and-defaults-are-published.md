# Entries showed private booleans, defaults, nulls and classes

**Found by** a model tester, at e0f0cbc.

**Showed as.** A reader saw `ODD_PIN is 1`, a PIN that was left at its default, that a token was null, and the class of a list of keys.

**Cause.** These were allowed on purpose, as telling no more than a branch. But code can fold them without any branch.

**Fix.** A private field is hidden whatever its type, and `Defaults` is gone. A compile that saw through a private handle is refused and left to each JVM's C2, since a handle that is no constant stays many times slower. Of a handle at a call site, or one with private arguments bound, only what it calls is published, and no text or other object that it holds.

Which way a branch went still shows. C2 orders blocks by the profile and puts a trap where nothing ran, so the machine code itself says it. Without the profile there would be no optimized code to share.

**Cost.** Shared code loads such statics. The samples [install as many entries](../stricter-secrets.md).

**Test.** `faults/secrets/private-booleans-and-defaults-are-published`.
