# C1 forgot a failed resolution

**Found by** a model developer, when `tripwire-misses-inlined-code` answered wrongly in two of ten runs under load.

**Showed as.** One thread had failed to load a class that another had loaded. A call that must then fail for good went through.

**Cause.** HotSpot's C1 finds the class by its name, and ignores the failure on record. Plain `java` shows that once C1 has compiled the method. An instance asked C1 at once for a method that had lost its shared code and called a namesake, as it might recur.

**Fix.** That request is gone. A deep recursion [waits for code](dropped-code-overflows-a-recursion.md) by now, so such a method goes to C1 after the usual number of calls.

**Cost.** Such a method is interpreted for up to 200 more calls.

**Left.** A method that is called often enough meets this fault of C1's, as under plain `java`.

**Test.** `faults/claims/c1-forgets-a-failed-resolution`, which failed while it was open.
