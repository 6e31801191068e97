# After shared code has met a null that its seeder never saw, the method's very first NullPointerException has no message and no trace (open)

**Found by** a model tester, at 160ad050.

B1, J1, J34. Wrong answer, in plain use with default options.

Trigger: an instance's traffic has a null where its seeder's had none, in a method with a handler. That method's first `NullPointerException`, at another instruction, then has no message and no frames. Plain `java` gives both, interpreted and hot.

Cause: the shared code traps with `null_check`, and the JVM counts that in the method's profile. Its own C2 then compiles the method. `GraphKit::builtin_throw` takes each null check for hot once the method has a handler and any trap of that reason, and throws the kept exception. Plain `java` profiled the null, so it never trapped. `record/Faults` corrects only a seeder's C2, and nothing clears the counts that shared code leaves. One try with `class_check` passed.

5 of 5 on JDK 25, 1 of 1 on 21. Control 0 of 6.

**Test.** `faults/claims/trap-of-shared-code-strips-the-first-exception`, an expected failure.
