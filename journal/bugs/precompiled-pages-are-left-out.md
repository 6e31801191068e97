# Precompiled pages can be left out of the build (open)

**Found by** a model tester.

**Shows as.** A release ships precompiled pages in `WEB-INF/classes/org/apache/jsp`. Its `web.xml` has a `scratchdir` for `WEB-INF/classes` in a comment, so Tomcat writes nothing there. The pages do not count, and two releases are one build.

**Cause.** `TomcatContexts.addScratchFolders` searches the raw text, comments included, and `CompiledPages` then leaves out the whole package, though the application's loader takes classes from it.

**Left to try.** Telling a `scratchdir` in a comment, or one for `WEB-INF/classes`, from a work folder. No fix was attempted.

**Test.** `faults/precompiled-pages-are-left-out`, an expected failure.
