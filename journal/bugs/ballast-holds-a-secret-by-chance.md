# A test found a secret in a node's random ballast

**Found by** a full run of the tests. `SecretsIT.nodesDisk_holdsTheEntryAndNoSecret` found the four bytes of an encoded PIN at offset 11,020,588 of the node's files.

**Cause.** The first of those files is the ballast, 24 MB of random bytes that the node writes as it starts. Any four bytes are in it once in 180 runs. The store lay behind it, and that run did not say whether the bytes were there too.

**Fix.** The test searches every other file, as before. The product has not changed.
