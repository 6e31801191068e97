# A guest gets other messages than `java`'s (open)

**Found by** a model, as what [an earlier fix](guest-reflects-differently.md) left. Another model wrote the case.

**Shows as.** The exception of `concat(null)` has no message. `Class.forName("a..b")` also named `a..b` where `java` names `a//b`, which is fixed.

**Cause.** The host drops the message of an exception that its compiled code throws often, so the runtime passes none on, and a guest's output stays steady. The members that the runtime's library writes itself would have other messages anyway.

**What failed.** With `-XX:-OmitStackTraceInFastThrow` the host always has a message. But the executor leaves null checks to the host, and a caught null then took 36 to 37 µs in place of 3.2 to 4.4, in three alternating runs on a busy machine. Remembering each routine's first message was not built: two routines can share the host's throwing instruction, so the message would depend on when the host compiles.

**Test.** `faults/small/guest-gets-other-messages`, an expected failure.
