# The side feed missed its first entries

**Found by** `LateFollowersTest`, which failed in one full run, and in 1 of 25 runs on one busy core.

**Showed as.** An entry that was saved just after a start came only after the large pack.

**Cause.** A node looks back from when a poll reaches it. Later polls overlap by 2 s, but the first had no slack for its own delay.

**Fix.** The second poll looks back to the start again, and further by twice the time that the first took.

**Cost.** Some entries are sent twice.

**Test.** `SideFeedTest` holds the first poll up. That this caused the failures of `LateFollowersTest` is inferred from a run in which every side poll came back empty.

## Again

The test failed in one more full run: the late entry came after all 80 of the pack. That did not repeat in 46 runs on crowded cores. With threads held up for up to 1.2 s at random, 35 of 37 more only ran out of time. So the cause is read, not traced. The fix above had two holes.

- If the second poll failed, or took over twice as long as the first, the earliest entries were still missed.
- After one slow poll, the next looked back up to 2 s before the start. That can be much of the pack, which then came before the late entry.

Polls now look back 50 ms further, then 200, 800 and 2,000, until one is answered within that slack. Only such a poll is known to have covered the start. `SideFeedTest` has a test for each hole, and both fail without this.
