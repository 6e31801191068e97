# In a container, writing a log made another build

**Found by** the model that fixed [swapped-jar-gives-another-builds-fingerprint](swapped-jar-gives-another-builds-fingerprint.md), in that fix. No release had it.

**Showed as.** On an overlay file system, a service that wrote to `/app/logs` before a node answered had a fingerprint of its own.

**Cause.** The first write copies the folders above the file to the upper layer. That changes their time of change and not their time of writing, as a move does.

**Fix.** A folder counts as moved only if its parent was written to since the start as well.

**Cost.** None.

**Test.** `faults/fingerprint/written-log-makes-another-build`.
