# Public lambdas, lists, boxes and texts kept their old contents

**Found by** a model, which looked for more of [the bug with records](final-of-a-public-object-is-trusted.md).

**Showed as.** After `Unsafe` had overwritten them, shared code gave all four old values.

**Cause.** As for records. A text had a rule of its own, which the first fix missed.

**Fix.** As for records. A public static is hidden from C2 once that has read its text.

**Cost.** That entry has it.

**Test.** `faults/claims/contents-of-public-objects-are-trusted`, which we saw fail without the fix.
