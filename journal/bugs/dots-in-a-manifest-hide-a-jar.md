# Dots or a colon in a manifest hide a jar (open)

**Found by** a model tester.

**Shows as.** The JVM loads `link/../lib/pricing.jar`, `absent/../lib/pricing.jar` and `pricing_12:30.jar` from a `Class-Path`. None counts, and an instance installs the other release's entries. Outputs stayed right.

**Cause.** A URL drops `name/..` from the text, but `Jar.files` leaves that to the kernel unless the jar itself is a link. And `fileOnClassPath` takes all before a colon for a scheme, where `URL` takes only a letter followed by letters, digits, `+`, `-` and `.`.

**Left to try.** Dropping `name/..` from the text, and taking only what `URL` does for a scheme. No fix was attempted.

**Test.** `faults/dots-in-a-manifest-hide-a-jar`, an expected failure.
