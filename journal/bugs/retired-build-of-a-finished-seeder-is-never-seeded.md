# A build that is retired beside its finished seeder never counts as seeded again

**Found by** a model tester, at 0719e5cf.

**Promise:** O12, D1 and D20. After a retire a running seeder saves its code again, and `await --auto-seed` waits for a finished seeder.

**Severity:** false failure under plain use. The build has its code, but `status` says 0%, `await --auto-seed` fails, and no start is chosen. By reading, `reseed` and a new start end that.

**Trigger:** `retire` takes a build whose chosen seeder has finished and still runs. No instance starts before that seeder has saved code again.

**Cause:** the seeder's last bid was `DONE`, and `Bidder` never speaks again. So the new epoch has code and no round. `Election.ask` takes that code for a finished seeding, and `Cohorts` takes it for none.

**Seen:** 2 of 2. In the control the seeder is gone before the retire, the next start is chosen, and `await` passes.

**Fix.** A seeder that starts over [finishes anew](await-never-passes-after-a-retire.md). Two models found this apart.

**Test.** `faults/seeding/retired-build-of-a-finished-seeder-is-never-seeded`.

**Cost.** None that we know of.
