# The options of a script went unread

**Found by** a model tester, as a lead at 5a990681. Another model then showed it.

**Showed as.** With `LD_PRELOAD`, a Java script whose `#!` line had `-XX:+RecordDynamicDumpInfo` did not start. An `-Xss` there was missed too.

**Cause.** The system makes one word of those options. `java` splits it, and the launcher did not.

**Fix.** It splits the word as `java` does.

**Cost.** None.

**Test.** `faults/launcher/options-of-a-script-go-unread`, which failed before the fix.
