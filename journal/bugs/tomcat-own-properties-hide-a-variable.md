# `catalina.properties` hides a variable

**Found by** a model tester. It came with the fix that [reads that file](tomcat-own-properties-hide-a-context.md), which stays, as that bug takes no special setting.

**Shows as.** Two releases have one fingerprint if that file has a default for a context's `docBase`, and a variable or `-Dcatalina.config` overrides it.

**Cause.** The file's values come before all others. Tomcat asks its `EnvironmentPropertySource` first, and with that option it reads another file.

**What failed.** Putting variables first if that source is named, and reading no file under that option. That passed this case but [broke three others](tomcat-config-option-hides-own-properties.md), so it was taken back.

**Fix.** No launcher's settings are read. A seeder gives up until `--code` names the place. See [the roots](../roots.md).

**Test.** `faults/fingerprint/tomcat-own-properties-hide-a-variable`.
