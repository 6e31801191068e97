# A long boot finished a next release's seeder

**Found by** a model that tested the faster seeding, by reading.

**Showed as.** A next release loaded data into its sweep, and never got a request. `await --auto-seed` passed.

**Cause.** An heir waited for no quiet spell once any lukewarm methods had had 100,000 calls.

**Fix.** It must also have run most of the last release's hot methods, and [be running the service's code](../when-a-seeder-is-done.md) at that moment.

**Test.** `seeding/long-boot-finishes-an-heir` and `ProgressTest`.

**Cost.** An heir with thin or quite different traffic waits for the quiet spell, as a first release does.
