# One segment from a relay held up a revocation

**Found by** a model, by reading. It was a known issue without a case.

**Showed as.** In a herd, a follower waits up to a second for a relay that waits for its node, and up to 1.8 s on a detour. It made and read no side poll meanwhile.

**Cause.** A read from a relay blocks the follower's thread for a whole segment.

**Fix.** Those waits step the side polls: at each of the relay's heartbeats, and every 50 ms on a detour. What still blocks is a relay's silence, for 100 ms, and a detour's connect, for 400 ms.

**Cost.** None is known. It was not timed.

**Test.** `RelayLinkTest.fetch_…_letsTheFollowerWorkMeanwhile`. No case has shown the delay on real programs.
