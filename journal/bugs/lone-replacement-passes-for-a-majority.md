# A node with only itself in `--peers` passed for a majority

**Found by** a model tester, at e054201.

**Showed as.** A client with three addresses counted that node's receipt as a save. The entry was lost when the operator mended the node.

**Cause.** The size of a majority came from the receipt alone.

**Fix.** A cluster counts only if it has more members than half of the client's addresses, or has answered at most of them. The client says why it saves nothing.

**Cost.** A client whose list has [more dead addresses than nodes](three-dead-addresses-stop-saves.md) no longer saves.

**Test.** `faults/cluster/lone-replacement-passes-for-a-majority` and `PublishAttemptTest`.
