# A name for all stayed at a node that refused

**Found by** a model tester, at 5a990681.

**Showed as.** The client called the cache away, though two nodes were ready.

**Cause.** A name was one link, and a refusal was a good exchange to it.

**Fix.** Each host of a given name has a link of its own. See [one owner for the members](../one-owner-for-the-members.md).

**Cost.** The name is looked up once more at the start.

**Test.** `faults/client/name-for-all-stays-at-a-refusing-node`.
