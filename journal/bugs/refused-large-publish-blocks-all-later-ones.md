# One refused entry blocked all later ones

**Found by** a model tester, at 5a990681.

**Showed as.** Behind a proxy that refuses bodies over 1 MiB, one entry of 1.2 MB kept the next 100 from being saved.

**Cause.** A large entry went last only after a slow failure.

**Fix.** If a large entry alone does not reach a majority, the client sends a small request. If a majority answers that, the entry goes last, and the client says why once. To set entries aside after every failure would be simpler, but an outage would then push out an entry that is over the outbox's budget.

**Cost.** Each such entry is tried again in its turn, which holds later ones up for one pause of up to 1.6 s.

**Test.** `faults/client/refused-large-publish-blocks-all-later-ones`.
