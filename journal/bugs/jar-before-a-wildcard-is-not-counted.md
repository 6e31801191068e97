# A jar that was named before its folder's wildcard lost its place

**Found by** a model tester, on [the fix for wildcards](wildcard-order-makes-another-build.md).

**Showed as.** With `-cp 'lib/hotfix.jar:lib/*'`, two releases that put different jars first had one fingerprint.

**Cause.** All neighbours from that folder were sorted, the named one among them.

**Fix.** Jars that the command names before the wildcard keep their places.

**Cost.** None that is known.

**Test.** `faults/fingerprint/jar-before-a-wildcard-is-not-counted`.
