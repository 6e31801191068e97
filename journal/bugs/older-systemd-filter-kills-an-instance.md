# An older systemd's filter kills an instance

**Found by** a model tester.

**Showed as.** The service died of SIGSYS under a filter that lacks `close_range`.

**Cause.** [The thread that reads files](fingerprint-can-release-a-lock.md) expected an error from that call, but systemd's filter kills.

**Fix.** The thread takes its table with `unshare`, and closes the copies one by one. It tries `close_range` only where that is refused.

**Cost.** Over 8,000 calls of `close`, once; not timed. A descriptor that the service opens in that moment, over 8,192 above its highest, would keep a copy. The case failed before the fix.

**Test.** `faults/fingerprint/older-systemd-filter-kills-an-instance`.
