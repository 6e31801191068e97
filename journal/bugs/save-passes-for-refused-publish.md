# `save` passed for a publish that was refused

**Found by** a model tester, at e0f0cbc.

**Showed as.** A value of over 2 MiB was never sent, and `save` returned "".

**Cause.** `save` took an empty outbox for success, and a refusal empties it too.

**Fix.** The outbox counts what ends unsaved without being withdrawn, and `save` names the first cause. The spool of a seeder had a like gap: it could hand over more publishes just after the client had answered. It now passes only when it is empty.

**Cost.** After one refusal every `save` of that client fails, and so does `run --seed`.

**Test.** `faults/client/save-passes-for-refused-publish` and `SaveTest`.
