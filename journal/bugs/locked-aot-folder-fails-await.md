# A locked AOT folder failed `await`

**Found by** a model tester.

**Showed as.** While another process held the folder, a seeder with all its code saved never counted as seeded.

**Cause.** Its maker waited for the lock without a limit, and the seeder for its maker.

**Fix.** The maker waits as long as a fetch may take, and then says that it made no file. The seeder ends a maker that has run for five minutes.

**Cost.** None.

**Test.** `faults/aot/locked-aot-folder-fails-await`.
