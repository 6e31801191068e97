# A folder beside a WAR did not count unless Tomcat had unpacked it

**Found by** a model reviewer, on [the fix for unpacked folders](folder-beside-a-war-is-not-counted.md).

**Showed as.** Tomcat ran other classes from a folder that was copied to `webapps/shop`, under the fingerprint of `shop.war`.

**Cause.** A folder without Tomcat's marker was taken for one that is still being unpacked. But Tomcat runs such a folder as it is.

**Fix.** `Unpacked` leaves out only a folder whose marker names another WAR, and files that are newer than the JVM. What differs from the WAR counts, and so does what is missing.

**Cost.** An instance that reads its files just while Tomcat deletes an outdated folder may stay cold.

**Test.** `faults/fingerprint/unmarked-folder-beside-a-war-is-not-counted`, and `FingerprintTest`.
