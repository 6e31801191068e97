# The line of a cold start did not name the heap

**Found by** a model.

**Showed as.** An instance with a larger heap than its seeder's said only that its references were "shifted by 3".

**Fix.** The trait's name says that `-Xmx` decides it, so `status` does too.

**Test.** `faults/fingerprint/cold-line-does-not-name-the-heap`.
