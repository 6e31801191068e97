# A node acknowledged an entry that no pack could hold

**Found by** a model reviewer.

**Showed as.** An entry with 34 MB of claims was acknowledged if the node had its parts already. From about 48 MiB on, packs leave such an entry out. Clients of e0f0cbc do not check [the limit](saved-entry-left-out-of-packs.md) themselves.

**Cause.** The node summed only the parts that a request carried.

**Fix.** `ClaimSizes` also counts those in the store, on the replica's thread, so that none can arrive between the check and the write. An entry that a node of an earlier release has taken is still pulled, and can be fetched.

**Cost.** The check has moved from the network's threads to the replica's, and reads a stored part once. Not measured.

**What failed.** A case with 60 MB. Those fill a follower's own budget for claims, so that it leaves out the case's last entry too.

**Test.** `faults/cluster/stored-parts-pass-the-claim-limit` and `BadRequestTest`.
