# A client that no node had answered sent purged code

**Found by** a model tester.

**Showed as.** A client started during an outage, queued code, and was back only after a purge. It saved that code, and a new instance ran it.

**Cause.** It took the first count of purges that it heard for no news. It could not tell whether the purge was before its start.

**Fix.** Each node notes when it purged a build, and its answer to a report gives that age. A client that has queued code before it first hears of a purge asks a majority, and refuses its outbox if that is older. Each attempt now checks the epoch that it names, which the retry after a search for other nodes had skipped.

**Cost.** One more round trip before such a client's first save, only for a build that was ever purged.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
