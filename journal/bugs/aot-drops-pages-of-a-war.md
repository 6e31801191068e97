# With an AOT cache, a war lost its pages

**Found by** a model tester, at e0f0cbc.

**Showed as.** A page of an executable war got a 404.

**Cause.** Spring Boot's extraction keeps only classes, libraries and `META-INF`, and the copy ran in place of the war.

**Fix.** The launcher [extracts nothing](aot-drops-boot-jars-class-path.md).

**Cost.** For a war the cache holds only the JDK's and the launcher's classes.

**Test.** `faults/aot/aot-drops-pages-of-a-war`.
