# A class without a location passes `await`

**Found by** a model reviewer, on [the build's roots](../roots.md).

**Shows as.** A loader reads classes from an undeclared folder, and gives them no `CodeSource`. Two releases that differ only there are one build. No entry names such a class, and the outputs are right.

**Cause.** The JVM gets a name and bytes, as it does for a generated class.

**Why no check closes it.** Take one program that defines the bytes which it reads from a file or a socket. In one fleet they are the release's plugin, and in another a customer's rule. Each process does and sees the same in both, but the first must be two builds and the second one. Only the operator knows which, and `--code` is how to say it.

**Fix.** [`--name` is part of the build](../names.md), so the operator's word parts the two releases.

**Cost.** Releases need names, which the chart gives. With none, the two are still one build, and only the claims keep their code apart.

**Test.** `faults/fingerprint/class-without-a-location-passes-await`, which now names its releases.
