# With an AOT cache, a class named another jar as its source

**Found by** a model tester, on the rewritten launcher.

**Showed as.** A library that a manifest names through a link read the settings beside the link's target.

**Cause.** For a cached class the JVM makes the URL from the canonical path.

**Fix.** `prepare --aot` refuses such a manifest, and the key notices a jar that becomes a link.

**Cost.** Such layouts lose `--aot`.

**Test.** `faults/aot/aot-moves-a-linked-jars-code-source`.
