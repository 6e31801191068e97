# `revoke` missed an old instance with an AOT cache

**Found by** a model tester.

**Showed as.** `revoke` of an AOT cache exited with 0 while an instance of 5a990681 ran from it.

**Cause.** Such an instance follows only its own build.

**Fix.** `revoke` fails while an instance of an earlier release is connected for a build that the file is attached to.

**Cost.** It also fails for those that use no AOT cache, since they do not say.

**Test.** `faults/aot/revoke-misses-an-old-instance-with-an-aot-cache`, which failed without the fix for its tester.
