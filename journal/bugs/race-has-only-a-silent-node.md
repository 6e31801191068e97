# A race could have only a silent node

**Found by** a model developer, by reading.

**Showed as.** Two of three nodes had refused with a delay of a second, and the third then hung. In the model of a cache, the follower had its pack after 3.05 s, though the two were well again at once.

**Cause.** A race left out the nodes that rested as it began, and so waited for its deadline.

**Fix.** Those nodes come last, and are asked once their rests are over.

**Cost.** None is known. No node is asked during its delay, as before.

**Test.** `FollowingTest.refusal_theOnlyNodeWithoutADelayThenHangs_…`, which fails without the fix. No case has shown it on real programs.
