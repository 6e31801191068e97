# Other files that are touched during an outage leave the instance cold (open)

**Found by** a model reviewer, on [the fix for jars](touched-jar-stays-cold.md).

**Showed as.** After `touch` on a class in a folder, an instance that was waiting for a node became a build of its own. Its output is right.

**Cause.** Nothing remembers what the file held at the start. Its size and time of writing prove nothing: `cp -p` of a reproducible build can keep both.

**What failed.** Reading the files as soon as every node has failed. That passed `faults/fingerprint/touched-jar-stays-cold`, but a start beside a dead cache then loaded 56 of the agent's
classes in place of 47, where `PlainStartIT` allows 50, and paid for the whole walk. The 200 ms for a dead cache come first.

Accepting a changed file whose class is not loaded, or matches what the VM holds. [That patch](../patches/touched-classes.patch) made the touched instance warm, but gave an instance of another release the seeded fingerprint and 123 entries: `faults/fingerprint/swapped-annotation-gives-another-builds-fingerprint`. A closer comparison cannot help. Its two class files differ only in an annotation that the VM throws away.

**Left to try.** A SHA-256 of each class as it is defined. Every start would pay for that on the service's threads, also beside a dead cache, and a class from an archive is never defined from bytes.

**Test.** `faults/fingerprint/touched-classes-stay-cold`, an expected failure.
