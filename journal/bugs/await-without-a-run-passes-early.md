# `await` without a run passes early

**Found by** a model developer.

**Showed as.** A name was used again, and its new seeder was late. `await` passed for the earlier build.

**Cause.** Without `--run`, [it cannot tell](await-passes-before-a-late-seeder.md) that from a seeder which has already finished, and it guessed.

**Fix.** It fails if the final note is there from the start, and asks for `--run`. With `--latest` the caller says that the latest seeder is the right one.

**Cost.** A pipeline that runs `await` after its seeder has finished must add one of the two. The older cases set `FLEETWARM_AWAIT_LATEST`, which only makes `await` pass more readily, so those that expect a failure are as strict as before.

**Test.** `faults/seeding/await-without-a-run-passes-early`, `PipelineTest`
