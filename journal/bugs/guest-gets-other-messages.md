# A guest gets other messages than `java`'s (open)

**Found by** a model, as what [an earlier fix](guest-reflects-differently.md) left. Another model wrote the case.

**Shows as.** `Class.forName("a..b")` names `a..b` where `java` names `a//b`. The exception of `concat(null)` has no message.

**Cause.** The runtime has its own library, which does not copy those messages. [The manual](../../docs/small-runtime.md) lists the differences.

**Test.** `faults/small/guest-gets-other-messages`, an expected failure.
