# If the clock that dates the files is behind the host's, a deploy during an outage gives an instance the other release's fingerprint

**Found by** a model tester, at 160ad050.

**Promise:** J44, B10, C21. **Severity:** another build's entries go in (outputs stayed right); cold.

**Trigger.** A service runs from a folder of classes while the cache is away.

1. The clock that dates the files, such as a file server's, is a minute behind the host's, and release 2 is copied over release 1. The running release 1 takes release 2's fingerprint, and installs 76 of its entries.
2. The host's clock is a minute behind and is stepped forward, as after a boot. Nobody touches a file, and the instance stays cold.

A preloaded library moves the JVM's clock; no file server ran.

**Cause.** `hotspot/fingerprint/Start.isSinceStart` sets a file's time against the wall clock at the start and now. So it takes the two clocks for one, which never jumps.

**Seen** in 2 of 2 each, controls 0 of 2.

**Fix.** There are two kinds of file system.

- The kernel dates a local one, so `Start` reads the kernel's clock and not the JVM's. It notices a step by the monotonic clock, and then takes a time of either setting for new.
- Any other kind may have another machine's clock. An instance with a root there reads its code at once, and asks for a node afterwards.

The first alone passes this case, whose preloaded library moves only the JVM's clock. That would have fitted the script and not the bug, so a second case has a FUSE file system with times of its own.

**What was not built.** A look at every file's time at the start needs no clock at all. But each service with a folder of classes would pay for that walk beside a dead cache, [which has failed before](touched-classes-stay-cold.md). A probe file would show the server's time, but needs the right to write.

**Cost.** On NFS, FUSE, 9p and the like, a start beside a dead cache now hashes its code, as one beside a sound cache does. We did not time that.

**Left.** A deploy on such a server between the JVM's start and that reading goes unseen. So can a deploy between two steps of the host's clock.

**Test.** This case, `faults/fingerprint/deploy-on-a-file-server-is-another-build`, and `FingerprintTest.isSinceStart_clockIsSetMeanwhile_goesByBothSettings`. We saw the second fail without the fix.
