# An often pinned build could not be revoked on full disks

**Found by** a model tester.

**Showed as.** After 513 pins, `revoke` and `unpin` said to retire a build, and `retire` said to unpin it.

**Cause.** Only latches with numbers up to 1,024 were exempt from the limits, and each pin raises the number.

**Fix.** A node counts the entries that it has taken past the limits, and allows a build 2,048, whatever their numbers. The count starts again once there is room for a note, or the node restarts.

**Cost.** A full node takes up to 2,048 more entries for a build.

**Test.** `faults/cluster/often-pinned-build-cannot-be-revoked-when-full`.
