# A stalled log and one outage keep a KeyedCache from hearing of a revocation (open)

**Found by** a model tester, at 642e7c48.

**Promise:** E13 with O25 and O26. After a `revoke`, both APIs drop cached code, and an instance that was cut off does so when the cache is back.

**Severity:** wrong answer. `get` goes on giving revoked code for as long as the log is stalled. `revoke` exits with 0, unless it has `--expect`.

**Trigger:** A program with a `KeyedCache` has a full pipe as its standard error, as when a log collector hangs. It writes nothing there itself, and serves on. The cache is away for a moment, comes back, and the build is revoked.

**Cause:** `ClientTransport.Arrivals.warn` prints "the cache is away" on the follower's thread, inside the lock of the client's `Inbox`. That thread never polls again. Any other warning does the same, also from the publisher's thread, which then holds that lock. `stalled-log-holds-a-seeders-exit` gave only the agent a `Log` that cannot block. `KeyedCache` and the manual's wiring of `Sharing` print to `System.err`, and by reading so does the small runtime.

**Seen:** 3 of 3. Controls, with a log that is read or with no outage: 0 of 3 each.

**Test.** `faults/client/stalled-log-hides-a-revocation`, an expected failure.
