# Jars in a folder above Tomcat's did not count

**Found by** a model tester, on [the fix for a mount of Tomcat's own folder](mounted-tomcat-base-counts-its-pages.md).

**Showed as.** With `/app` mounted at `/WEB-INF/lib` and Tomcat in `/app/tomcat`, two releases of `/app/shop.jar` had one fingerprint.

**Cause.** A mounted folder that held Tomcat's was left out whole.

**Fix.** Its files and folders count, but for the folders that are Tomcat's or lead to it. That also counted [a work folder that was moved there](mount-counts-a-moved-work-folder.md), whose pages are now left out.

**Cost.** Those are read for the fingerprint. Classes in the folders that are left out still need `--code`.

**Test.** `faults/fingerprint/mount-above-tomcat-is-not-counted`.
