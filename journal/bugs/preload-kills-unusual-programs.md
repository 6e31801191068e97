# The preloaded library killed unusual programs

**Found by** a model tester, as a lead at 5a990681. Another model then showed it.

**Showed as.** Under `LD_BIND_NOW`, a program with no C library exited with 127. And `java` died of the timer of another preloaded library.

**Cause.** Our library's imports had to be there, even unused. And `execv` keeps a timer but drops its handler.

**Fix.** All imports are weak. Each interval timer whose signal has a handler is stopped before `execv`; that library starts it anew in the JVM.

**Cost.** Three system calls.

**Test.** `faults/launcher/preload-kills-unusual-programs`, which failed before the fix.
