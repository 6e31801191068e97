# Any CPU time finished a seeder that had no traffic

**Found by** a model, by reading, at 160ad050.

**Showed as.** A pod booted, and then only collected its garbage. Its seeder said that it had finished, and `await --auto-seed` passed.

**Cause.** `Progress` took 3 s of the whole process, over any length of time, for traffic.

**Fix.** It also needs [samples in the service's own compiled code](../when-a-seeder-is-done.md), from well after its last new entries.

**Test.** `seeding/collector-finishes-an-idle-seeder` and `ProgressTest`.

**Cost.** A small chosen seeder is sampled too, from its sweep until it is done.
