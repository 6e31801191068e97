# Another release installed what a seeder had published before it gave up

**Found by** a model tester, at 5a990681.

**Showed as.** A seeder loaded an undeclared plugin after 5 s, and stopped. A release with another plugin had the same fingerprint, and installed about 40 entries.

**Cause.** The seeder told `await` and the election, but nothing told the instances.

**Fix.** At first a [proviso](../provisos.md). Now [`--name` is part of the build](../names.md).

**Cost.** Releases need names, which the chart gives. With none, the two are still one build, and only the claims keep their code apart.

**Test.** `faults/fingerprint/entries-before-an-outside-class-stay`, which now names its releases.
