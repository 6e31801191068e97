# Reading a static of the JDK's turned shared code away

**Found by** a model tester, in the fix of [guarded-final-keeps-its-old-value](guarded-final-keeps-its-old-value.md).

**Showed as.** A library read `String.COMPACT_STRINGS` through `Unsafe`, as fastjson2 does. An instance lost all its code, and for good the entries that fold that static: 462 of shop's 2,912.
JNA asks JNI for the `TYPE` of each box's class.

**Cause.** A hook cannot tell a reader from a writer, and marks the whole class.

**Fix and cost.** These statics are [no longer folded](final-of-a-jdk-object-is-trusted.md), so no code rests on them. A question about a class that has a folded handle or offset still turns away the code that folds it,
since the asker may be a writer.

**What failed.** To trust `String` whoever asks. A write to one of its statics then went unnoticed, and was published.

**Since then.** [Another fix](../folding-statics.md) has taken its place.

**Tests.** `faults/claims/reading-a-jdk-static-turns-code-away` and `faults/claims/reading-a-rarer-jdk-static-turns-code-away`.
