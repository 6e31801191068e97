# The manual had a wrong border between builds

**Found by** a model tester, at 5a990681.

**Showed as.** `-Xmx31g` made another build than `-Xmx30g`, though the manual gave them one encoding.

**Cause.** The heap starts at 2 GB, so HotSpot gives one of over 30 GB a base. Its code differs, and the fingerprint was right.

**Fix.** The manual gives the true sizes.

**Cost.** None.

**Test.** `faults/fingerprint/heap-of-31-gb-is-another-build`, which reads the border from the manual.
