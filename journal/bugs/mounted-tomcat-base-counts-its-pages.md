# A context that mounted Tomcat's own folder made its pages part of the build

**Found by** a model tester, on [the fix for `META-INF/context.xml`](tomcat-own-context-is-not-counted.md).

**Showed as.** With `${catalina.base}` mounted at `/WEB-INF/classes`, a restart was another build, and a seeder published the literals of a JSP.

**Cause.** The mounted folder counted as a whole tree, and `work` lies below it.

**Fix.** Of a set of resources that holds Tomcat's folder, that folder does not count. [The rest does](mount-above-tomcat-is-not-counted.md), but for [the pages in a moved work folder](mount-counts-a-moved-work-folder.md).

**Cost.** Classes that are loaded from there need `--code` for their own folder.

**Test.** `faults/fingerprint/mounted-tomcat-base-counts-its-pages`.
