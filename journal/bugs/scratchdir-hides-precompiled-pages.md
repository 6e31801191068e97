# A `scratchdir` hides precompiled pages

**Found by** a model, from what [an earlier fix](precompiled-pages-are-left-out.md) left.

**Shows as.** A release ships precompiled pages in `WEB-INF/classes/org/apache/jsp`, and its `web.xml` makes `WEB-INF/classes` the `scratchdir`. Two releases that differ only in those pages are one build.

**Cause.** `CompiledPages` leaves out all of `org/apache/jsp` below a `scratchdir`, since the pages that Tomcat compiles there come and go, and may hold secrets. It cannot tell the shipped ones from them.

**Fix.** No page is left out unless `--not-code` names its folder. See [the roots](../roots.md).

**Test.** `faults/fingerprint/scratchdir-hides-precompiled-pages`.
