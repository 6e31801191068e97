# Refused publishes kept a pack wanted

**Found by** a model tester, who read it in the code of e0f0cbc.

**Showed as.** A node that refused a build's publishes as full built its pack unasked, and would not give it up while they went on.

**Cause.** A publish marked the pack as wanted before it was looked at.

**Fix.** Only one that is taken does.

**Cost.** None.

**Test.** `RetentionTest.publish_refusedForTheQuota_hasNoPackKept`.
