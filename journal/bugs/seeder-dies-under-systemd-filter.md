# A seeder died under systemd's filter

**Found by** a model tester.

**Showed as.** With `SystemCallFilter=@system-service`, which plain `java` survives, a seeder died of SIGSYS at its first capture.

**Cause.** `AddressCheck` asked `mincore` whether a number is a mapped address.

**Fix.** It asks `msync` with `MS_ASYNC`, which does nothing and fails with `ENOMEM` for the same addresses. Any other error now counts as "mapped", so a filter that answers with an error lets no address through.
`Native.syscall` throws for each call that systemd 252 leaves out of that set, so every test now finds such a call, with no filter. That does not cover what the C library or RocksDB calls, so the case also runs a node, a lookup of a name, `explain` and `retire` under the filter.

**Test.** `faults/seeder/seeder-dies-under-systemd-filter` and `NativeTest`.
