# A profiler of locks left an instance with no shared code

**Found by** a model tester, on [the fix for intrinsics that are bound anew](intrinsic-is-bound-anew.md).

**Showed as.** async-profiler 4.3 was started and stopped eight times with `event=lock`. All 245 installs were discarded, and after its fourth one a method got no more. With f2149ea4, 19 of 156 were discarded.

**Cause.** That profiler gives `Unsafe.park` a function of its own by `RegisterNatives`. The VM lists that method among its intrinsics, and such a binding discards all shared code.

**Fix.** A binding of `park` discards nothing. No compiler replaces its calls, as `-XX:+PrintInlining` shows on JDK 21 and 25. The same run then discarded 11 of 118.

**Cost.** None.

**Test.** `faults/claims/hook-on-park-discards-all-code`, which we saw fail without the fix.
