# A class that was patched in an unpacked WAR did not count

**Found by** a model tester.

**Showed as.** Tomcat ran another class from `webapps/shop`, under the same fingerprint.

**Cause.** A folder beside a WAR of its name was left out, so that unpacking would not change the build. But Tomcat keeps the folder until the WAR's time changes.

**Fix.** If Tomcat's marker says that the folder is of this WAR, each class and jar in it counts that the WAR does not hold. So it is in [a folder without the marker](unmarked-folder-beside-a-war-is-not-counted.md).

**Cost.** After a restart the unpacked jars are read whole. Not measured.

**Test.** `faults/fingerprint/folder-beside-a-war-is-not-counted`.
