# A seeder without a cache exited with 0

**Found by** a model tester.

**How it showed.** `replay --seed` ran cache-free as a folder could not be listed, saved nothing, and exited with 0.

**Cause.** The stand-in for a missing transport said that all was saved.

**Fix.** Its `save` says that there is no cache.

**Cost.** A script that saved with no cache now fails.

**Test.** `faults/small/cache-free-seeder-exits-with-zero`.
