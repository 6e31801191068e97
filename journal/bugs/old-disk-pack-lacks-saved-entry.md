# A pack from an old disk lacks a saved entry

**Found by** a model tester, at e0f0cbc.

**Showed as.** An entry is saved on nodes 0 and 1. Node 1 comes back on a snapshot, with node 2, while node 0 stays away. Their pack lacks the entry.

**Cause.** No process that is up has the entry, or a sign of it.

**Why the pack cannot have the entry.** Their disks and messages are those of a power cut before the save, after which the two must hand out what was saved. They say that they are unconfirmed, save nothing,
answer no poll and mark fetches as partial, so nothing passes for complete. The entry comes in the feed once node 0 is back.

**Ruled out.**

- *Retired entries in such a pack.* A retire succeeds only when every member has stored it, and a node serves only once it has pulled from a majority, itself included. One of those has its own disk,
  unless a majority is on old ones. `faults/cluster/old-disk-serves-unconfirmed` sets a disk back to before a retire. [A replaced process](replaced-process-serves-retired-pack.md) is another matter.
- *A stale pack, and its four variants.* No pack passes for complete. The poll that follows it at once brings what it lacks of later entries, and a fetch brings any variant, which is what is promised of a saved entry.
  The brief asks that a saved entry can be fetched, not that a pack has it. The promises name both limits ("A boot pack may be stale"), as they did at e0f0cbc. The checker of `faults/lib/cluster` holds polls and fetches to that.

**Fix.** The pack [says that it is partial](../packs-need-a-majority.md#partial-packs), and any other pack has all that was saved.

**Test.** `faults/cluster/old-disk-pack-lacks-saved-entry`.
