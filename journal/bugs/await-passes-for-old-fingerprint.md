# `await` passed for a release's old fingerprint

**Found by** a model tester, at e0f0cbc.

**Showed as.** A release was seeded again after a new JDK or flag, and `await` exited with 0 at once.

**Cause.** It took its first survey, which came before the new seeder had named its build.

**Fix.** An answer must stand for 10 s, or until the timeout. A seeder names its build without the pause that a crowd needs.

**Cost.** `await` takes 10 s more. A seeder that needs longer than that to start is still missed, unless the name is new.

**Test.** `faults/seeding/await-passes-before-a-late-seeder`, since `await` [needs a run](../a-record-for-each-build.md). Until then it was `await-passes-for-old-fingerprint`.
