# The side feed missed its first entries

**Found by** `LateFollowersTest`, which failed in one full run, and in 1 of 25 runs on one busy core.

**Showed as.** An entry that was saved just after a start came only after the large pack.

**Cause.** A node looks back from when a poll reaches it. Later polls overlap by 2 s, but the first had no slack for its own delay.

**Fix.** The second poll looks back to the start again, and further by twice the time that the first took.

**Cost.** Some entries are sent twice.

**Test.** `SideFeedTest` holds the first poll up. That this caused the failures of `LateFollowersTest` is inferred from a run in which every side poll came back empty.
