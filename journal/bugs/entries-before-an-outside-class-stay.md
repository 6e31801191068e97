# Another release installed what a seeder had published before it gave up

**Found by** a model tester, at 5a990681.

**Showed as.** A seeder loaded an undeclared plugin after 5 s, and stopped. A release with another plugin had the same fingerprint, and installed about 40 entries.

**Cause.** The seeder told `await` and the election, but nothing told the instances.

**Fix.** The seeder publishes a [proviso](../provisos.md) with the plugin's place and digest, which leads each pack. An instance that lacks that code takes no entry, and drops what it has. The seeder's own release stays warm.

**Cost.** An instance hashes those files before its first install. Releases that differ only in an undeclared plugin no longer warm each other, unless they give `--plugin-path`. Each new proviso makes the nodes build the pack again.

**Left.** A plugin that the service has [copied or unpacked since its start](entries-before-a-copied-plugin-stay.md).

**Test.** `faults/fingerprint/entries-before-an-outside-class-stay` and `faults/fingerprint/late-plugin-parts-running-releases`, which both failed without the fix, `ProvisoTest` and `ServingTest`.
