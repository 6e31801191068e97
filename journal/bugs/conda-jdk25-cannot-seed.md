# conda-forge's JDK 25 could not seed

**Found by** a model tester.

**Cause.** Its compiler inlined `DirectiveSet::matches_inline` everywhere, and its linker dropped the function. We called it to learn whether a directive forbids inlining.

**Fix.** We call what it calls, `InlineMatcher::match`. That lies in another source file than its callers, so every build has it that is not optimized at link time.
CI now seeds and installs on that second vendor's build, which finds the next such function.

**Test.** `faults/seeder/conda-jdk25-cannot-seed`. It compares the answers, and checks on that JDK that a directive still keeps inlined code out.
