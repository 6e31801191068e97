# An instance took the name from its seeder

**Found by** a model tester.

**Showed as.** One instance with `--name`, the fleet key and a flag more made `await` fail, and `pin` refuse the name.

**Cause.** It gave the name to its own empty build, later than the seeder had.

**Fix.** On the stock JVM an instance that is no seeder names a build only once it has received code of it.

**Cost.** `status` shows no name for a build that has only cold instances.

**Test.** `faults/seeding/instance-takes-the-name-from-its-seeder`.
