# One damaged class hid its whole plugin jar

**Found by** a model reviewer, as a lead.

**Showed as.** A guest took the jar's sound classes, and the damaged one, from an older jar further down the path. Plain `java` takes the sound ones, and misses the other.

**Cause.** A plugin jar was read whole or not at all.

**Fix.** A class that cannot be unpacked is missing, and ends the search. A damaged jar in the build still stops the start, with its name.

**Cost.** Such a jar is read again at each search, as it may be in the middle of a copy. A class with a wrong checksum is missing too, where `java` would define it from the wrong bytes.

**Test.** `faults/small/damaged-class-hides-its-jar`.
