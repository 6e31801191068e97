# A dot on the class path hid the jars below it

**Found by** a model tester, at e0f0cbc.

**Showed as.** Builds with different jars in `--code plugins` had one fingerprint.

**Cause.** The walk of `.` skipped jars, but marked their folders as seen.

**Fix.** Class paths and trees remember their roots apart, and no walk marks the folders below.

**Cost.** None.

**Test.** `faults/fingerprint/dot-on-class-path-hides-code`.
