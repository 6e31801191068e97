# The tools failed on an address that accepted them and hung

**Found by** a model developer, while fixing the lookup of names.

**Showed as.** A node's name had two addresses, and the first never answered. `status`, `inspect`, `await` and `retire` failed.

**Cause.** The first address took the whole timeout.

**Fix.** After such a timeout the name's next address gets one of its own, for up to four addresses. Later calls go to the one that answered.

**Cost.** A tool takes one more timeout for each address that hangs.

**Not taken.** Giving each address half of the time would fail a slow node that has two.

**Test.** `faults/client/tools-fail-on-an-address-that-hangs`.
