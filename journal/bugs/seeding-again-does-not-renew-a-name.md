# Seeding a build again did not renew its name

**Found by** a model tester, at e0f0cbc.

**Showed as.** With one name given to build A, to B, and to A again, `await` spoke for B.

**Cause.** An instance sends no name that the build has already.

**Fix.** A seeder dates the name by its own start, and sends it unless the cache has a later one. Other instances do as before.

**Cost.** One note for each start of a seeder.

**Test.** `faults/seeding/seeding-again-does-not-renew-a-name`.
