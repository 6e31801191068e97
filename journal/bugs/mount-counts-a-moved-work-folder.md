# Pages in a moved work folder were part of the build

**Found by** a model tester, on [the fix for a mount above Tomcat's folder](mount-above-tomcat-is-not-counted.md).

**Showed as.** With `/app` mounted at `/WEB-INF/classes`, Tomcat in `/app/tomcat` and a host's `workDir` in `/app/pages`, a restart was another build, and a seeder published the literals of a JSP.

**Cause.** Compiled pages stayed out only by lying in Tomcat's own folder. They counted in any other mounted folder, in an application's, and below a folder that `common.loader` names.

**Fix.** No tree counts the folder `org/apache/jsp` that Tomcat compiles into: that in `work`, in a host's or a context's `workDir`, or in the JSP servlet's `scratchdir`. What does not count does not travel. Pages that were compiled into `WEB-INF/classes` still count, and so does all on a class path or below `--code`.

**Cost.** `conf/web.xml` and each application's `web.xml` are read. Not measured. Pages whose package was renamed, as by `generatedJspPackageName`, are not recognized in a moved work folder.

**What failed.** Two ideas, neither coded. With only the plain files beside Tomcat, releases whose classes lie in packages there would have one fingerprint again. So would those whose code lies in a work folder, if all of that were left out.

**Test.** `faults/fingerprint/mount-counts-a-moved-work-folder`, and `FingerprintTest.compiledPages_doNotCountButAllBesideThemDoes`.
