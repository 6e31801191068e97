# Many notes made every status late

**Found by** a model tester.

**Showed as.** With 14,000 builds of 7 KB of traits each, `revoke` timed out at every try, on an idle node.

**Cause.** The notes outgrew the node's cache, so each status read them from the disk, while a command gave the whole status 4 s.

**Fix.** A node ends an answer after half a second of reading, and the tool asks for the rest in pages. Each page gives the tool its timeout anew.

**Cost.** A command on such a store takes as long as the reading does. Tools of 5a990681 know no pages, and still time out.

**Test.** `faults/cluster/many-notes-make-every-status-late`, which failed for the tester without the fix.
