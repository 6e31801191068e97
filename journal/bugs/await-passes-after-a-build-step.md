# `await` passed after a build step that succeeded

**Found by** a model developer, as the limit of [an earlier fix](await-passes-for-seeder-that-never-served.md).

**Showed as.** A start script's first JVM did work and exited with 0. `await` passed, while the server after it had had no request.

**Cause.** The step has the server's fingerprint, and reports 100% as any batch program does. A build keeps its highest share.

**Fix.** A seeder's polls say whether its own share has reached 95%. A share of 100% does not count while seeders of the build run and none has.

**Cost.** A build that stands at 100% makes `await` wait for a seeder that is started again, under any name. The state takes up to 20 s to arrive.

**Test.** `faults/seeding/await-passes-after-a-build-step`. A server that fails has [a file of its own](await-passes-for-a-lone-build-step.md).
