# A suspended allocation stalled a seeder's exit

**Found by** a model tester, in a fresh fix.

**Showed as.** Each compile at a seeder's exit first rested for 10 s.

**Cause.** The exit had suspended a thread while that [waited to allocate again](list-of-classes-keeps-a-dead-plugin.md), so it counted as waiting for good.

**Fix.** Such a thread is suspended only after its allocation, as in HotSpot's own waits.

**Cost.** None that we know of.

**Test.** `faults/seeder/suspended-allocation-stalls-the-seeders-exit`. The tester's form passed without the fix unless a compile happened to be under way at the exit. It now keeps one going, and looks for the rest itself. So it failed in four of four runs without the fix, which had a longer compile than it has now.
