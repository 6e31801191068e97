# A `docBase` without `.war` made a restart another build

**Found by** a model tester.

**Showed as.** With `docBase="shop"` and `webapps/shop.war`, the fingerprint changed once Tomcat had unpacked it into `ROOT`.

**Cause.** The suffix was not tried within an `appBase`, so `ROOT` counted as more code.

**Fix.** It is tried there too, also if the folder of that name exists by now.

**Cost.** None.

**Test.** `faults/fingerprint/tomcat-doc-base-without-war-suffix`.
