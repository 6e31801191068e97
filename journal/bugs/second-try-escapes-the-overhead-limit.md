# Second tries hid the limit on collections

**Found by** a model tester, on the fix for [the opposite bug](second-tries-use-up-the-overhead-limit.md).

**Showed as.** A service whose garbage came from `Arrays.copyOf` thrashed on, where plain `java` ended it for `UseGCOverheadLimit`. With the parallel collector and a slow leak, it ended after 461 collections in place of 215, and only for lack of room.

**Cause.** Such an allocation of shared code [fails unreported, and is made again](full-heap-trace-lacks-its-frames.md). If the limit had refused it, the second try found room, and the count began anew.

**Fix.** A JVM makes twelve such second tries at most. They serve only the error's trace, and the VM gives only its first four errors one.

**What failed.**

- Taking the code out of use. The agent installs it again.
- Four tries. One error can fail in several nested methods, so the fourth lost its trace.

Reporting the limit's error from the first try would be exact. We did not build that, as G1 does not tell its caller why it refused.

**Cost.** Such a service gets the error up to twelve rounds of five collections late.

**Left.** A frame with a removed object has no such bound, as its second try may save its handlers. Each of those takes the code out of use.

**Test.** `faults/agent/second-try-escapes-the-overhead-limit`, which we saw fail without the fix.
