# With two of five nodes dead, followers whose link has come back ask only the dead ones and pause again, so a new entry takes 3 s (open)

**Found by** a model tester, at 160ad050.

B7 and C5 (and so O25, which rides on the same polls). Late: 2.5 to 3.1 s, on cores that are 16 to 48% busy.

**Trigger.** Two of five nodes are dead. The followers' host has no route for 8 s. An entry is saved just after the route is back, while the majority is ready and within reach. One to five in a hundred followers get it late. With all nodes up, the last has it after 1.6 s.

**Cause.** After three failures, `Following.widthAfter` limits a round to two nodes. If those are the dead ones, `Race.step` loses the round at once, and `Following.giveUp` pauses for up to 1.6 s again, with three nodes unasked.

**Seen** in 8 of 9 rounds (3 of 3 runs), control 0 of 9.

**Test.** `faults/deadlines/followers-probe-only-dead-nodes`, an expected failure.
