# The IPv6 address of a dual-stack name was never tried

**Found by** a model tester, at e0f0cbc.

**Showed as.** On a network with IPv6 alone the cache stayed away.

**Cause.** AAAA was asked for only if there was no A record.

**Fix.** It is also asked for once all IPv4 addresses have failed.

**Cost.** More questions while a node is down. Always asking for both would delay every connection where AAAA is dropped.

**Test.** `faults/client/dns-skips-ipv6-of-dual-stack-name` and `NameServersTest`.
