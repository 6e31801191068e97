# Classes that have changed places are one build (open)

**Found by** a model tester.

**Shows as.** Two releases have one fingerprint if a class has changed places with its copy in a subfolder of the class path, as after a rollback. The second installs the first's entries. Outputs stayed right.

**Cause.** A folder's digest is the sum of its classes' contents, without their places.

**Left to try.** Counting each class's place too, in folders, jars and unpacked archives alike. No attempt was coded, for lack of time.

**Test.** `faults/swapped-classes-are-one-build`, an expected failure.
