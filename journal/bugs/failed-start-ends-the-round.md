# A failed start ended the round

**Found by** a model, by reading.

**Showed as.** A chosen seeder's `main` threw after its boot. No later start was chosen.

**Cause.** An exit counted as finished whatever its status, unless C2 was still held back.

**Fix.** A service that fails by itself has not finished.

**Cost.** A job that always fails, or always loses a thread to an exception, keeps getting seeders, at most about two an hour in the end.

**Test.** `faults/seeding/failed-start-ends-the-round`, which failed without the fix.
