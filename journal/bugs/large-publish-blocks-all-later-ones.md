# A large entry on a slow link blocked all later publishes

**Found by** a model tester, at e0f0cbc.

**Showed as.** At 100 kB/s an entry of 1.5 MB was never saved, and nor was any after it.

**Cause.** A node closed a request after 3 s and 1 s for each MiB, the client gave up after 12 s, and the entry stayed first in the queue.

**Fix.** After a slow failure a large entry goes last and alone, with a time that doubles. It first asks without its chunks, which shows the key, and on such a connection a node waits while the body makes headway.

**Cost.** Later publishes wait while it is being sent. The holder of any key can keep a node's room for bodies taken at less traffic than before.

**Test.** `faults/client/large-publish-blocks-all-later-ones` and `PublishTest.publish_behindALargeOneThatNeverGetsThrough_isSaved`.
