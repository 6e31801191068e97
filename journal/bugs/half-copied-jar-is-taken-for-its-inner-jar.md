# A half-copied plugin jar was taken for a jar within it

**Found by** a model tester, on the fix for half-copied plugins.

**Showed as.** Its classes stayed missing after the copy had ended.

**Cause.** The reader found the inner jar's end record, and what it read was kept.

**Fix.** A jar is kept only if its end record ends the file.

**Cost.** A plugin jar with trailing bytes is read at each search.

**Test.** `faults/small/half-copied-jar-is-taken-for-its-inner-jar`.
