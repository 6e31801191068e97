# The agent's failed allocations cost the service its next one

**Found by** a model, as `faults/client/full-heap-ends-client-silently` could not run once in 25 times.

**Showed as.** A request filled the heap and let go. The next small allocation of `main` threw `OutOfMemoryError`, with nearly all of the heap free.

**Cause.** G1 counts futile collections, and at five in a row refuses the allocation. Our threads failed up to six times as they closed down. With default flags and a request that let go
just then, 3 of 6 runs were refused, each at a count of five in `-Xlog:gc=debug`.

**Fix.** When the gate's thread meets a full heap, it puts `GCTimeLimit` out of reach for a second, and again around each later try for room. A collection in that time resets the count.

**Cost.** A service that really thrashes gets the limit's error a few collections later.

**Replaced.** A failure of ours before the gate's thread had noticed still counted, so [a hook took this fix's place](second-tries-use-up-the-overhead-limit.md).

**Test.** `faults/agent/agent-uses-up-the-overhead-limit`, in which `GCTimeLimit=0` takes the clock out.
