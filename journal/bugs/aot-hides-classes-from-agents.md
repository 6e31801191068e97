# With an AOT cache, agents missed classes

**Found by** a model tester, at e0f0cbc.

**Showed as.** A `-javaagent` never saw the service's classes, which ran without its changes.

**Cause.** The JVM loads all classes of such a cache before any `premain`.

**Fix.** A start with any other agent does without the cache, and `prepare` refuses one.

**Cost.** Services with an agent lose `--aot`.

**Test.** `faults/aot/aot-hides-classes-from-agents`.
