# `save` passed when `close` abandoned the publishes

**Found by** a model tester, at e0f0cbc.

**Showed as.** One thread waited in `save` for a cache without a majority, another closed, and `save` returned "".

**Cause.** As in [save-passes-for-refused-publish](save-passes-for-refused-publish.md).

**Fix.** Abandoned publishes are counted, and read after the queue.

**Cost.** None.

**Test.** `SaveTest.save_closeAbandonsThePublishMeanwhile_saysSo`.
