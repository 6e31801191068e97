# A replaced process that is cut off hands out a retired pack

**Found by** a model reviewer.

**Showed as.** A member is replaced while its old process runs on, cut off from its peers. A retire succeeds with the new process. An instance that still reaches the old one boots on the retired entries, whose claims it checks as always.

**Cause.** A boot waits for no peer, and no message tells the old process of its replacement or of the retire.

**Why it stayed open.** Take two runs. In one its peers are dead, and a herd is promised to boot from it. In the other it is cut off and replaced, and the build is retired.
Its disk, its clock and the messages that it and the instance get are the same in both, so both end alike, and one promise is broken. A lease would only make a lone survivor stop serving when it ends. Asking a majority before each boot would end this bug,
but every start would then be cold while a majority is down. Stopping the old process ends it too, as does one message from a peer.

**Fix.** The promise of a lone survivor went: [a pack needs a majority](../packs-need-a-majority.md).

**Test.** `faults/cluster/replaced-process-serves-retired-pack`.
