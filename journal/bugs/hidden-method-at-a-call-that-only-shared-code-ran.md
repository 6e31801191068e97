# A call that only shared code has run throws with another message (open)

**Found by** a model developer, as what [the fix for resolved calls](hidden-method-throws-another-message.md) leaves.

**Shows as.** An `IllegalAccessError` with a message, where the interpreter's has none.

**Cause.** The interpreter's error depends on whether the instruction has been resolved by an earlier call. Shared code makes such calls without resolving it.

**Not built.** The hook could resolve the instruction when it fills an inline cache, but an inlined call passes no hook. A claim that each call of an interface is resolved would keep most code waiting for paths that a young process has not taken.

**Test.** `faults/claims/hidden-method-at-a-call-that-only-shared-code-ran`, an expected failure.
