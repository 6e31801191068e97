# Without `unshare` and `close_range`, the agent can release a lock (open)

**Found by** a model, as what [an earlier fix](fingerprint-can-release-a-lock.md) left. Another model wrote the case.

**Shows as.** Under a filter that refuses both calls, a service locked 300 jars under `--code` in rounds, and lost two locks that it still held. No old kernel has taken part.

**Cause.** `Porter` then gets no table of descriptors of its own, so the agent's close releases a lock that came just before it.

**Test.** `faults/fingerprint/old-kernel-lets-the-agent-release-a-lock`, an expected failure.
