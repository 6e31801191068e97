# An AOT cache ignored classes that appeared

**Found by** a model tester, at e0f0cbc.

**Showed as.** The old class ran, though a jar or class that comes first had been added.

**Cause.** The key listed only jars that existed.

**Fix.** It also lists absent entries, folders and wildcards, which must stay as they were. Where a class is in two jars, the order in a wildcard counts too.

**Cost.** None measured.

**Test.** `faults/aot/aot-ignores-classes-that-appear`.
