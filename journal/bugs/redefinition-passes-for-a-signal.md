# A seeder took a redefinition for a signal

**Found by** a model tester, at 5a990681, while tracing a failure of the checks in a fresh clone.

**Showed as.** A short seeder ended with 0, said nothing and saved no code. The tester saw that in 3 of about 3,000 runs, and in 3 of 8 beside an agent that retransforms.

**Cause.** `Ending` reads the interpreter's count of calls to learn whether a signal came. A redefinition during that read counted as a yes, and the seeder's own reader moves the count of redefinitions as it starts. After a signal, such a seeder compiles nothing more.

**Fix.** Both questions of `Ending` are asked again after a redefinition. The other places that catch `Redefined` already ask again, at once or in their next round. The cases' `seed` now fails if nothing was saved.

That stricter `seed` showed a second way at once, in three runs of the case out of three. After a redefinition, the seeder's probe tried again, got the record of the compile that its first try had begun, and called the JVM unsupported. It now compiles once more.

**Cost.** None.

**Test.** `faults/seeder/redefinition-passes-for-a-signal`.
