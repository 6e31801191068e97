# A revoke made a hot recursion overflow

**Found by** a model tester, at 5a990681.

**Showed as.** An instance had served 30,000 levels many times, and threw `StackOverflowError` in the first walk after `revoke`.

**Cause.** Shared code counts no calls and collects no profile. However long a method has been hot, the JVM starts it anew in the interpreter when that code is dropped. A trap, a tripwire and being chosen to seed do the same as a revoke.

**Fix.** An install marks its method, and those that it has inlined. `install/Descents` hears the reports of the interpreter and of C1's code. A thread that reports a marked method with over a quarter of its stack in use asks C2 for it, and waits. The mark stays, so the thread also waits if C2's first code meets a trap.

**What failed.** Having C1's code displace the shared code before a revoke. C2 soon compiled the method from a profile that lacked a branch, and the trap sent the recursion into the interpreter. It also covered no other kind of drop.

The wait alone still let the case fail now and then. C1 inlines a method into itself, and both calls share a counter. In every second descent each 1,024th call is then the inlined one, which does not report. So the first install lowers `Tier23InlineeNotifyFreqLog` to the value for other calls. A faster form of the case overflowed in 3 of 15 revokes without that, and in none of 36 with it.

**Cost.** A report for each thousandth inlined call in C1's code, a few instructions for each report, and a flag for each method of an install. A deep thread waits for a compile, which has only a short profile. None of this was timed.

**Left.** [Large frames of C1's](dropped-code-overflows-on-c1s-frames.md) were fixed later. While a seeder keeps a method with a full profile from C2, `Descents` does not hear that method's reports.

**Test.** `faults/stack/dropped-code-overflows-a-recursion` and `faults/stack/first-trap-overflows-a-recursion`.
