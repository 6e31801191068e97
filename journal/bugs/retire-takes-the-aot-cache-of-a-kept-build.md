# `retire` took the AOT cache of a pinned build

**Found by** a model tester.

**Showed as.** `--fetch` got no file for a pinned build once an older build with the same jar was retired.

**Cause.** Only a seeder with an empty folder attached the file to its build. One that started after `--fetch` did not.

**Fix.** The key holds the file's name in the cluster. A seeder that uses such a file attaches it as soon as it seeds, from its own process, so the folder may be read-only. It does the same if its own maker failed and another process has filled the folder. It counts as seeded once that is saved.

**Cost.** A second client in a seeder, until one note is saved.

**Test.** `faults/aot/retire-takes-the-aot-cache-of-a-kept-build`.
