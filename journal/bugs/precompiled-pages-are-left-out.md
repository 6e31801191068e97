# Precompiled pages were left out of the build

**Found by** a model tester.

**Showed as.** A release ships precompiled pages in `WEB-INF/classes/org/apache/jsp`. Its `web.xml` has a `scratchdir` for `WEB-INF/classes` in a comment, so Tomcat writes nothing there. The pages do not count, and two releases are one build.

**Cause.** The search for a `scratchdir` took comments for settings. And `--code BASE/webapps` did not bring the pages back, since that tree had been walked already.

**Fix.** Comments are dropped first, and a tree of `--code` is walked again with its pages.

**Cost.** Such a tree is read twice. Not measured. If a `scratchdir` that is in force names `WEB-INF/classes`, precompiled pages there still count only with `--code`: they lie among those that Tomcat compiles, which may hold secrets.

**Test.** `faults/fingerprint/precompiled-pages-are-left-out`, and `FingerprintTest.compiledPages_inANamedTreeThatCountsAnyway_count`.
