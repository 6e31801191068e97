# Open: a replaced process that is cut off hands out a retired pack

**Found by** a model reviewer.

**Showed as.** A member is replaced while its old process runs on, cut off from its peers. A retire succeeds with the new process. An instance that still reaches the old one boots on the retired entries, whose claims it checks as always.

**Cause.** A boot waits for no peer, and no message tells the old process of its replacement or of the retire.

**Why it stays.** That process sees just what a lone survivor sees, from which a herd is promised to boot. So no fix keeps both promises. Asking a majority before each boot would end this bug,
but every start would then be cold while a majority is down. Stopping the old process ends it too, as does one message from a peer.

**Test.** `faults/replaced-process-serves-retired-pack`, expected to fail.
