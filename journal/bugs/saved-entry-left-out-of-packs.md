# A saved entry was left out of every pack

**Found by** a model tester, at e0f0cbc.

**Showed as.** An entry with 60 MB of claims, in under 1 MiB of chunks, was saved and never reached a follower.

**Cause.** A pack left out what grew its tables by over 48 MiB, and no publish was checked for that.

**Fix.** An entry's claims may have 32 MiB when written out. The client refuses more, and so does a node, for the parts that a request carries. A pack leaves out no entry within that limit.

**Cost.** Entries with 32 to 48 MiB of claims, some of which used to arrive, are refused.

**Test.** `faults/client/saved-entry-left-out-of-packs`.
