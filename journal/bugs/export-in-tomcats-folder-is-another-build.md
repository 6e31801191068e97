# A zip of data in Tomcat's folder makes a restart another build

**Found by** a model tester, in [the review of the late fixes](../reviews/late-fixes-of-the-causes.md). It came with 085ba762: 160ad050 passes the case.

**Shows as.** Tomcat has unpacked `shop.war`, and `shop/exports/orders.zip` then appears, which holds one CSV file. The next start has another fingerprint than a start from the WAR alone, so it cannot take that build's code. The CSV file alone changes nothing. It showed in two runs of two on JDK 25, and one of one on JDK 21.

**Cause.** `Packaging` now asks `Copy` whether the folder holds just the WAR's code. `Copy` counts every archive anywhere in the folder, whatever it holds. If the answer is no, `WEB-INF/classes` and `WEB-INF/lib` become roots beside the WAR, although they are as Tomcat wrote them.

**Fix.** Only `WEB-INF/classes` and `WEB-INF/lib` are compared with the WAR, since only those would become roots.

**Test.** `faults/fingerprint/export-in-tomcats-folder-is-another-build`, which failed while it was open.
