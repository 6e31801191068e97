# A stale jar's `VerifyError` stopped one method of a guest

**Found by** a model developer, as what was left of [an earlier case](guest-differs-in-its-errors.md).

**Showed as.** An uncalled method took one class for another that it no longer extends. `java` refuses its whole class, and a guest ran the other methods.

**Fix.** All routines of a class are [checked before it is initialized](../linking.md#checking-a-class-as-a-whole). That costs a warm start 7% more CPU time unless its build is prepared.

**Test.** `faults/small/stale-jar-stops-one-method`.
