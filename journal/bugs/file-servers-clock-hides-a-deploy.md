# If the clock that dates the files is behind the host's, a deploy during an outage gives an instance the other release's fingerprint (open)

**Found by** a model tester, at 160ad050.

**Promise:** J44, B10, C21. **Severity:** another build's entries go in (outputs stayed right); cold.

**Trigger.** A service runs from a folder of classes while the cache is away.

1. The clock that dates the files, such as a file server's, is a minute behind the host's, and release 2 is copied over release 1. The running release 1 takes release 2's fingerprint, and installs 76 of its entries.
2. The host's clock is a minute behind and is stepped forward, as after a boot. Nobody touches a file, and the instance stays cold.

A preloaded library moves the JVM's clock; no file server ran.

**Cause.** `hotspot/fingerprint/Start.isSinceStart` sets a file's time against the wall clock at the start and now. So it takes the two clocks for one, which never jumps.

**Seen** in 2 of 2 each, controls 0 of 2.

**Test.** `faults/fingerprint/file-servers-clock-hides-a-deploy`, an expected failure.
