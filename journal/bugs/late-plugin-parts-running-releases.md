# Late plugin parts running releases

**Showed as.** Once a seeder has met an undeclared plugin, another release keeps its code or passes await, or its own release is cold.

A model wrote this second case for [another bug](entries-before-an-outside-class-stay.md), whose file has the cause, the fix and its cost. It failed without that fix.

**Test.** `faults/fingerprint/late-plugin-parts-running-releases`.
