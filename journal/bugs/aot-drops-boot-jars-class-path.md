# With an AOT cache, a Spring Boot jar lost its outside files

**Found by** a model tester, at e0f0cbc.

**Showed as.** The service found neither a folder that its manifest names, nor a file beside its jar.

**Cause.** `prepare --aot` extracted the jar, and `--aot` ran that copy in its place.

**Fix.** The launcher runs the jar that it is given. Whoever wants the copy extracts it and names it.

**Cost.** A Spring Boot jar that is not extracted gains little from the cache.

**What failed.** Extracting only jars of the usual launcher, whose files the copy keeps, mended [`loader.path`](aot-drops-loader-path.md) and [wars](aot-drops-pages-of-a-war.md). But the copy lies elsewhere, and no check can tell whether a service minds.

**Test.** `faults/aot/aot-drops-boot-jars-class-path`.
