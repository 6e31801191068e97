# A large constant text ends the service (open)

**Found by** a model tester.

**Shows as.** An instance with 128 MB of heap dies under `-XX:+ExitOnOutOfMemoryError` if a static final that `--public` names holds a text of 50 MB.

**Cause.** `SameText` copies the whole text three times for its digest, and `Installation` once more.

**Left to try.** No fix was attempted. Copy no text that is longer than a literal can be.

**Test.** `faults/large-public-text-ends-the-service`, which is expected to fail.
