# Late plugin parts running releases

**Showed as.** Once a seeder has met an undeclared plugin, another release keeps its code or passes await, or its own release is cold.

A model wrote this second case for [another bug](entries-before-an-outside-class-stay.md), whose file has the cause and the fix. It failed without that fix.

**Cost.** An instance hashes such plugins before its first install. Releases that differ only there need `--plugin-path` to warm each other.

**Test.** It went with provisos. `faults/fingerprint/name-is-no-part-of-the-build` tests [what parts releases now](../names.md).
