# Checking a claim interned a string

**Found by** a model tester, at e0f0cbc.

**Showed as.** `word.intern() == word` was false for a word that is a literal on a path which the instance had not taken.

**Cause.** `Literal.find` called `intern()`.

**Fix.** It looks the text up in the VM's table, and the entry waits until the service or a compiler has interned it.

**Cost.** [Measured with the other rule for checks](check-loads-jdk-class-before-its-weaver.md).

**Test.** `faults/agent/check-interns-literals`.
