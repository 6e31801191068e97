# With no options, Tomcat's webapps/shop is not in the fingerprint if shop.war lies beside it, so a patched release takes the old one's code

**Found by** a model tester, at 160ad050.

B2, B10, J42, J51. Wrong answer: two builds are taken for one.

Trigger: Tomcat with no `--code`. `webapps/shop` was unpacked ahead and lies beside `shop.war`, and the next release changes a class in the folder. Tomcat runs the folder. Both releases have one fingerprint, and the second installed 150 to 395 of the first's entries. Its output was right, by the claims.

Cause: `Packaging.isUnpackedByTomcat` leaves out every folder that has an archive beside it (`Archive.beside`, so also a `.zip`), without comparing them as `Copy.isOfArchive` does. docs/builds.md makes a root of each folder that Tomcat has not written itself. `folder-beside-a-war-is-not-counted` and `unmarked-folder-beside-a-war-is-not-counted` had this bug fixed, but they give `--code webapps`, which the guide now calls needless.

3 of 3, control 0 of 3.

**Fix.** A folder beside an archive is a root unless `Copy` finds just that archive's code in it, as under `--code`. That holds with Tomcat's mark too, as Tomcat runs a marked folder that somebody has patched. Only a mark whose time is not the WAR's leaves the folder out, since Tomcat then unpacks anew. Without that rule, the usual deploy of a WAR over an older folder would get a fingerprint that depends on how far Tomcat has got.

**Cost.** A start that finds its WAR unpacked inflates that WAR once, to compare. We did not time that.

**Test.** `faults/fingerprint/patched-folder-beside-a-war-is-one-build`, which failed while it was open. It now also has the marked folder, and the older folder under a newer WAR.
