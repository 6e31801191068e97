# With an AOT cache, a jar that main updated ran stale

**Found by** a model tester, on the rewritten launcher.

**Showed as.** `main` replaced a jar of the class path before its first use. Plain `java` ran the new class, and `--aot` the old.

**Cause.** The JVM takes a cached class without opening its jar. The JDK's own `-XX:AOTCache` does the same.

**Fix.** A loader asks a map for a class's lock before it looks in the cache. `AotGuard` stands in for that map until every jar is open, and opens the jars that plain `java` would.
If a file of the key has changed by then, it adds an empty jar to the boot path, after which the JVM takes only the JDK's classes from the cache.

**Cost.** With more than one jar, or a module path: a search of the class path for each class until all jars are open, and a `stat` of each jar whenever more were opened. Not timed. The map is a subclass of
`ConcurrentHashMap`, so such an instance refuses the entries of a seeder without `--aot` that count on there being none. In one run of a small program it refused 1 entry and installed 218,
against 221 without `--aot`; after a seeder with `--aot` it refused none. A jar that is only touched turns the cache off too.

**What failed.** Not built: refusing `--aot` for jars that the service can write would take it from every service that runs as root.

**Test.** `faults/aot/aot-misses-jar-that-main-updates`, and `faults/aot/aot-misses-other-changes-by-main` for deleted and new jars, folders and modules.
