# `-Dcatalina.config` published a page

**Found by** a model tester, in the fix for [a hidden variable](tomcat-own-properties-hide-a-variable.md).

**Showed as.** With that option, a work folder that a property names counted as code, and a reader saw a JSP's literal.

**Cause.** That fix read no file of properties then.

**Fix.** It was taken back.

**Cost.** That bug is open again.

**Test.** `faults/secrets/tomcat-config-option-publishes-a-page`.
