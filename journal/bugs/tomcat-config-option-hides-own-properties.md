# `-Dcatalina.config` hid Tomcat's properties

**Found by** a model tester, in the fix for [a hidden variable](tomcat-own-properties-hide-a-variable.md).

**Showed as.** With that option, two releases had one fingerprint if a property named a context's `docBase`.

**Cause.** That fix read no file of properties then.

**Fix.** It was taken back.

**Cost.** That bug is open again.

**Test.** `faults/fingerprint/tomcat-config-option-hides-own-properties`.
