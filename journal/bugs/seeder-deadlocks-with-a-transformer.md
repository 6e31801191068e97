# A seeder can still deadlock with a transformer

**Found by** `faults/seeder-deadlocks-with-a-transformer`, in one of three full runs of the cases. Open.

**Showed as.** The seeder never printed its first line, and did not end on SIGTERM.

**Cause.** Not shown. Probably a rare path on one of our threads loads a class that `JdkClasses` lacks.

**Fix.** Not tried. A list of classes covers only the paths that were run; hiding all of our threads' loads from transformers would close the kind.

**Test.** That case, as an expected failure.
