# Slow publishers displaced each other (open)

**Found by** a model tester.

**Showed as.** Of 120 publishes of 2 MB at 150 kB/s, 0 and 19 were saved in 70 s. 5a990681 saved 101.

**Cause.** [The fix for held room](any-key-can-hold-the-room-for-bodies.md) let a new body displace the oldest late one, which was the nearest to its end.

**Partial fix.** A large body displaces a late one only if that has not gained a 64th of its size in the last second. With that, 43 and 20 were saved, so the case still fails.

**Cost.** A caller that keeps up that pace holds its room for up to 64 s.

**Test.** `faults/cluster/slow-publishers-displace-each-other`, and `BodyBudgetTest`.
