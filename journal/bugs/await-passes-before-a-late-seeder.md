# `await` passes before a late seeder

**Found by** a model developer, as the limit of [an earlier fix](await-passes-for-old-fingerprint.md).

**Shows as.** A name is used again, its new seeder takes over 10 s to start, and `await` passes for the old fingerprint, or for a build step that came before it.

**Cause.** `await` knows only the name.

**No fix is possible** with these arguments. Until the new seeder's process exists, `await` has the same arguments and gets the same answers as one that is run after a seeder has ended.
That one must pass: it is how a batch program is seeded, and `faults/seeding/await-follows-the-exit-status` checks it. A longer wait only moves the limit. A new name for each build is safe, as the case's control shows.

**Fix.** A new argument: the seeder and `await` get the same `--run ID` ([the design](../evidence-for-await.md)). Without it the proof stands, so [`await` refuses to guess](await-without-a-run-passes-early.md).

**Tests.** `faults/seeding/await-passes-before-a-late-seeder` with `--run`, and `faults/seeding/await-without-a-run-passes-early`.
