# `save` passed after a retire

**Found by** a model tester.

**How it showed.** `replay --seed` exited with 0 and `KeyedCache.save` returned "", though a retire had dropped their code.

**Cause.** `save` looked only at what was still to be sent.

**Fix.** `save` now has a majority acknowledge a sample of the saved entries again, which costs one more round trip. It fails if their epoch has ended, unless the caller has started over.

**Test.** `faults/client/save-passes-after-a-retire`.
