# One silent search domain kept a client from the cache

**Found by** a model tester, at e0f0cbc.

**Showed as.** The node's full name was never asked for.

**Cause.** Silence ended the whole lookup.

**Fix.** After a silent domain the name is asked for as it is. Later domains are not, since the name may be another host's there.

**Cost.** Each new connection waits a second for the silent domain, for each name server.

**Test.** `faults/client/dns-gives-up-at-silent-search-domain` and `NameServersTest`.
