# A buffering proxy hid a healthy cache

**Found by** a model tester, at 5a990681.

**Showed as.** Behind a proxy that drops `102` answers, an idle instance's `cache_reachable` fell to 0 again and again.

**Cause.** Without heartbeats a poll of 20 s outlasts its deadline of 3 s. The client then asked the other nodes, but never the one that held the poll.

**Fix.** Once all others have had their chance, `Race` gives up the silent poll and asks its node for a prompt answer.

**Cost.** Behind such a proxy an idle instance opens about one connection a second.

**Test.** `faults/client/buffering-proxy-hides-a-healthy-cache`.
