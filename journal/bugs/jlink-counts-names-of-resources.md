# With `jlink --compress=1`, the names of resources count (open)

**Found by** a model tester, on [the fix for shared texts](jlink-shares-texts-between-builds.md).

**Shows as.** Two images with the same classes are two builds if a resource has another name, so the second starts cold.

**Cause.** The whole table of names counts, as the classes' texts lie in it.

**What failed.** Counting the classes alone, as before that fix: two builds then had one fingerprint, which is worse.

**Left to try.** Putting each class's texts back before it is digested. That has not been coded. It takes a parser of our own for the JDK's unspecified form of constant pools, with two more tags and packed indexes, and a text that it missed would give two builds one fingerprint again.

**Test.** `faults/fingerprint/jlink-counts-names-of-resources`, an expected failure.
