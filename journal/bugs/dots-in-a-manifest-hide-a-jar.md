# Dots or a colon in a manifest hid a jar

**Found by** a model tester.

**Showed as.** The JVM loads `link/../lib/pricing.jar`, `absent/../lib/pricing.jar` and `pricing_12:30.jar` from a `Class-Path`. None counts, and an instance installs the other release's entries. Outputs stayed right.

**Cause.** A URL drops `name/..` from the text, but `Jar.files` left that to the kernel. And all before a colon was taken for a scheme.

**Fix.** The path without its dots counts too, and a scheme is only what `URL` takes for one.

**Cost.** If the kernel finds another jar at the path with the dots, that still counts as well.

**Test.** `faults/fingerprint/dots-in-a-manifest-hide-a-jar`.
