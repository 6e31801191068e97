# Without `unshare` and `close_range`, the agent can release a lock

**Found by** a model, as what [an earlier fix](fingerprint-can-release-a-lock.md) left. Another model wrote the case.

**Shows as.** Under a filter that refuses both calls, a service locked 300 jars under `--code` in rounds, and lost two locks that it still held. No old kernel has taken part.

**Cause.** `Porter` then gets no table of descriptors of its own, so the agent's close releases a lock that came just before it.

**Fix.** There the service runs without the cache, and one line says why. The fallback, which asked for locks before each close, is deleted. `Porter` is now `LockSafeReader`.

**Cost.** A container on Linux before 5.9 gets no shared code, unless it may call `unshare`.

**Test.** `faults/fingerprint/old-kernel-lets-the-agent-release-a-lock`.
