# `vouch` passes over a running seeder if a later one of its run has ended

**Found by** a model tester, at 74232d59.

**Promise:** `fleetwarm vouch` speaks "for all running seeders of that name and run" (docs/deploys.md).

**Severity:** a false failure. The command says that there is no seeder, and advises to run `vouch`. The seeder that runs can never get its evidence, so the pipeline fails.

**Trigger:** two seeders of one build have one name and run, as in `deploy/service.yaml`. The one that started later is stopped with SIGTERM, or ends.

**Cause:** `VouchCommand` takes only each build's latest run from `Seeding.candidatesOfEachBuild`, and writes no word if that has ended. By reading, if a seeder of another build is the latest and still runs, the command exits with 0 and leaves this one waiting.

**Seen:** 3 of 3, and once by hand. The control, which stops the earlier seeder, passes.

**Fix.** A status keeps the latest open run behind those of its twins that have ended. `vouch` then writes its word one turn past them, so that `await` waits for the seeder's answer.

**Test.** `faults/seeding/vouch-skips-a-seeder-whose-twin-has-ended` and `PipelineTest.vouch_laterTwinsHaveEnded_reachesTheOneThatRunsAndAwaitWaitsForIt`.

**Cost.** If that earlier seeder was killed, `vouch` passes and `await` fails only at its timeout, as for any killed seeder. A node looks back over eight twins.
