# `await` passed for a guest that never served

**Found by** a model tester.

**Showed as.** A service on the small runtime built a table in its boot, and then failed or got no request. `await` said "seeded, 99%".

**Cause.** The calls of the boot counted as work, and a share stayed whatever the exit status.

**Fix.** `serve` and `replay` count work from the end of the boot. A run that fails takes its shares back, by opening a [new round](await-passes-for-a-lone-build-step.md).

**Cost.** A named run that fails after it has told a share also ends those of earlier runs.

**Test.** `faults/seeding/await-passes-for-guest-that-never-served`, `PipelineTest`.
