# Seeder outgrows its container

**Found by** a model.

**Showed as.** The kernel killed a chosen seeder in a pod in which plain `java` fits.

**Cause, fix and cost.** See [a seeder's memory](../a-seeders-memory.md).

**Test.** `faults/seeding/seeder-outgrows-its-container`, `MemoryLimitTest` and `RoomToBidTest`.
