# `await` passed for a build step, though the server after it failed

**Found by** a model developer, as the limit of [an earlier fix](await-passes-after-a-build-step.md).

**Showed as.** A start script's first JVM did work and exited with 0. The server after it threw in its first line, and `await` passed.

**Cause.** A build kept its highest share, whichever run had given it.

**Fix.** Each seeder opens a new *round* of its name's shares, with 0%. Instances that still run give theirs again in that round, and `await` goes by the last. The round is part of the share's text,
so earlier releases read these notes as they did.

**Cost.** A seeder asks a majority for its status once. After a build's only seeder is started again, `await` waits for it to mature anew; `status` still shows the highest share.

**Test.** `faults/seeding/await-passes-for-a-lone-build-step`, `PipelineTest`.
