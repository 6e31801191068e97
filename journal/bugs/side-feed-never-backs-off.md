# The feed beside a large pack never backed off

**Found by** a model tester, in [the fix that added it](large-pack-delays-saved-entry.md).

**Showed as.** After a large pack from a lone survivor, an instance asked every node four times a second until a majority was back.

**Cause.** It paused for a fixed time after a failure, and only a successful poll of the follower ended it.

**Fix.** It backs off and narrows its rounds as the follower does, and asks nothing while the follower finds the cache away.

**Cost.** After an outage it resumes only once the follower has read a whole answer.

**Test.** `FollowingTest`, which [replaced the case](../following-as-a-machine.md#cases-that-became-unit-tests).
