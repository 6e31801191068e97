# Slow publishers displaced each other

**Found by** a model tester.

**Showed as.** Of 120 publishes of 2 MB at 150 kB/s, at most 43 were saved in 70 s. 5a990681 saved 101.

**Cause.** [The fix for held room](any-key-can-hold-the-room-for-bodies.md) let a new body displace a late one. A first mend spared bodies that make headway, but judged that by the size of their buffers. A buffer only doubles, so each body seemed to stand still for its whole second half.

**Fix.** The connection tells the budget how many bytes have arrived. A large body displaces a late one only if that has not gained a 64th of its size in the last second.

**Cost.** A caller that keeps up that pace holds its room for up to 64 s.

**Test.** `faults/cluster/slow-publishers-displace-each-other`, which failed without the fix, and `BodyBudgetTest`.
