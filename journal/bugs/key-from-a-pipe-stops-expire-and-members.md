# A key from a pipe stopped expire and members

**Found by** a model tester, at 160ad050.

**Showed as.** They hung on a named pipe, and called any other pipe empty.

**Cause.** They read the key twice.

**Fix.** `KeyOption` keeps the key that it has read, for every command.

**Test.** `faults/keys/key-from-a-pipe-stops-expire-and-members`, which failed before the fix.

**Cost.** None.
