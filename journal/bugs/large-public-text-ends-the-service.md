# A large constant text ended the service

**Found by** a model tester.

**Showed as.** An instance with 128 MB of heap died under `-XX:+ExitOnOutOfMemoryError` if a static final that `--public` names held a text of 50 MB.

**Cause.** `SameText` copied the whole text three times for its digest, and `Installation` once more.

**Fix.** `SameText` hashes a long text in pieces, to the same digest. `Installation` looks up no text that is too long for a class file.

**Cost.** A text of over 8,192 chars is encoded twice, as its length in bytes comes first.

**Test.** `faults/agent/large-public-text-ends-the-service`, `SameTextTest` and `StubCryptoTest`.
